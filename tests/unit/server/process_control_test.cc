#include "server/process_control.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

namespace tidemark::server {
namespace {

constexpr const char* kRestartedVariable = "TIDEMARK_TEST_HAS_RESTARTED";

// Ends the restarted test executable before it runs any test.
[[gnu::constructor]] void exit_if_restarted() {
  if (std::getenv(kRestartedVariable) != nullptr) ::_exit(0);
}

[[noreturn]] void restart_while_threads_start() {
  ::setenv(kRestartedVariable, "1", 1);
  for (int index = 0; index < 4; ++index) {
    std::thread([] {
      const auto do_nothing = [](void* argument) { return argument; };
      for (pthread_t thread{}; ::pthread_create(&thread, nullptr, do_nothing, nullptr) == 0;)
        ::pthread_join(thread, nullptr);
      ::_exit(2);
    }).detach();
  }
  restart_process().IgnoreError();
  ::_exit(1);
}

TEST(ProcessControlTest, RestartSucceedsWhileOtherThreadsStartThreads) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    const pid_t child_id = ::fork();
    ASSERT_GE(child_id, 0);
    if (child_id == 0) restart_while_threads_start();
    int status = 0;
    ASSERT_EQ(::waitpid(child_id, &status, 0), child_id);
    ASSERT_EQ(status, 0) << "attempt=" << attempt;
  }
}

}  // namespace
}  // namespace tidemark::server
