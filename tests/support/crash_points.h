#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "support/memory_file_system.h"

namespace tidemark::test {

// One pair of crash points on a new disk. The first crash ends the process only, or the power too; the second is always
// a power loss. An action that ends before its crash point is followed by the crash all the same.
class CrashCase {
 public:
  using Action = std::function<absl::Status()>;

  CrashCase(uint64_t first_index, uint64_t second_index, bool is_first_power_loss)
      : disk_(first_index << 16 | second_index),
        first_index_(first_index),
        second_index_(second_index),
        is_first_power_loss_(is_first_power_loss) {}

  storage::MemoryFileSystem& get_disk() { return disk_; }

  void run_first(const Action& action) { has_first_crashed_ = run_action(action, first_index_, is_first_power_loss_); }
  void run_second(const Action& action) { has_second_crashed_ = run_action(action, second_index_, true); }

  [[nodiscard]] bool has_first_crashed() const { return has_first_crashed_; }
  [[nodiscard]] bool has_second_crashed() const { return has_second_crashed_; }

 private:
  bool run_action(const Action& action, uint64_t operation_index, bool is_power_loss) {
    disk_.crash_after(operation_index);
    const absl::Status status = action();
    const bool has_crashed = disk_.has_crashed();
    EXPECT_TRUE(has_crashed ? absl::IsAborted(status) : status.ok()) << status;
    is_power_loss ? disk_.simulate_power_loss() : disk_.restart_process();
    return has_crashed;
  }

  storage::MemoryFileSystem disk_;
  uint64_t first_index_;
  uint64_t second_index_;
  bool is_first_power_loss_;
  bool has_first_crashed_ = false;
  bool has_second_crashed_ = false;
};

// Calls `run_case` for every modifying file operation of its first action, combined with every one of its second
// action, and stops at a test failure. Returns the number of cases.
inline size_t run_crash_pairs(const std::function<void(CrashCase&)>& run_case) {
  size_t case_count = 0;
  for (const bool is_power_loss : {true, false}) {
    for (uint64_t first_index = 0, second_index = 0; !::testing::Test::HasFailure(); ++case_count) {
      SCOPED_TRACE(::testing::Message() << "first_index=" << first_index << " second_index=" << second_index
                                        << " is_power_loss=" << is_power_loss);
      CrashCase crashes(first_index, second_index, is_power_loss);
      run_case(crashes);
      second_index = crashes.has_second_crashed() ? second_index + 1 : 0;
      if (second_index != 0) continue;
      if (!crashes.has_first_crashed()) break;
      ++first_index;
    }
  }
  ::testing::Test::RecordProperty("crash_case_count", static_cast<int>(case_count));
  return case_count;
}

}  // namespace tidemark::test
