#include "cli/local/process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <atomic>
#include <thread>

#include "support/temporary_directory.h"

namespace tidemark::cli {
namespace {

TEST(BackgroundProcessTest, StaysExitedWhileItIsReaped) {
  constexpr int kProcessCount = 300;
  const test::TemporaryDirectory directory;
  for (int index = 0; index < kProcessCount; ++index) {
    BackgroundProcess process(directory.get_path());
    ASSERT_TRUE(process.start_process({"/bin/true"}, {}).ok());
    while (!process.has_exited()) std::this_thread::yield();

    std::atomic<bool> is_reaped = false;
    const std::jthread reaper([&] {
      ::waitpid(process.get_pid(), nullptr, 0);
      is_reaped = true;
    });
    while (!is_reaped) ASSERT_TRUE(process.has_exited());
  }
}

}  // namespace
}  // namespace tidemark::cli
