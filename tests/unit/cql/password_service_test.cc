#include "cql/session/password_service.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "cql/schema/password.h"

namespace tidemark::cql {
namespace {

// Runs the service's tasks on the test's thread, in their order.
class PasswordServiceTest : public testing::Test {
 protected:
  // Returns how many other tasks precede the verification of a valid login from a new host.
  size_t count_tasks_before_login() {
    std::optional<bool> is_valid;
    service_.start_verification({"other host", "acme", "secret", hash_password("secret")},
                                [&](const absl::StatusOr<bool>& result) { is_valid = result.value_or(false); });
    size_t task_count = 0;
    for (; !is_valid; ++task_count) {
      Task task = std::move(tasks_.at(0));
      tasks_.pop_front();
      task();
    }
    EXPECT_TRUE(*is_valid);
    return task_count - 1;
  }

  const size_t max_task_count_ = std::thread::hardware_concurrency();
  const size_t backlog_count_ = std::min<size_t>(max_task_count_ + 20, 500);
  std::deque<Task> tasks_;
  PasswordService service_{[this](Task task) { tasks_.push_back(std::move(task)); }};
};

// F26.
TEST_F(PasswordServiceTest, FailedLoginsOfOneHostDoNotDelayAnother) {
  for (size_t index = 0; index < backlog_count_; ++index)
    service_.start_verification({"host", fmt::format("role{}", index), "wrong", ""}, [](const auto& /*result*/) {});
  EXPECT_LE(count_tasks_before_login(), max_task_count_);
}

TEST_F(PasswordServiceTest, NewPasswordsOfASuperuserDoNotDelayALogin) {
  for (size_t index = 0; index < backlog_count_; ++index)
    service_.start_hashing("", "password", [](const auto& /*result*/) {});
  EXPECT_LE(count_tasks_before_login(), max_task_count_);
}

}  // namespace
}  // namespace tidemark::cql
