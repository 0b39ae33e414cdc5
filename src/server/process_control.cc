#include "server/process_control.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <future>
#include <string>
#include <vector>

#include "base/check.h"

namespace tidemark::server {
namespace {

// Only wakes the main thread.
constexpr int kFailureSignal = SIGUSR2;
constexpr Duration kSignalPollInterval = std::chrono::milliseconds(100);
constexpr Duration kInterruptedStepTimeout = std::chrono::seconds(5);

bool is_stop_pending() {
  sigset_t signals{};
  ::sigpending(&signals);
  return ::sigismember(&signals, SIGTERM) == 1 || ::sigismember(&signals, SIGINT) == 1;
}

}  // namespace

StopSignal::StopSignal() {
  ::sigemptyset(&signals_);
  for (const int signal : {SIGTERM, SIGINT, kFailureSignal}) ::sigaddset(&signals_, signal);
  ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  // After restart_process the kernel names the process "exe".
  ::prctl(PR_SET_NAME, program_invocation_short_name);
}

void StopSignal::report_failure(const absl::Status& failure) {
  const MutexLock lock(mutex_);
  failure_.Update(failure);
  ::kill(::getpid(), kFailureSignal);
}

absl::Status StopSignal::get_failure() {
  const MutexLock lock(mutex_);
  return failure_;
}

std::optional<absl::Status> StopSignal::wait_for_stop(Duration timeout) {
  if (absl::Status failure = get_failure(); !failure.ok()) return failure;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec duration{seconds.count(), (timeout - seconds).count()};
  const int signal = ::sigtimedwait(&signals_, nullptr, &duration);
  absl::Status failure = get_failure();
  if (failure.ok() && signal != SIGTERM && signal != SIGINT) return std::nullopt;
  return failure;
}

absl::Status run_interruptible_step(absl::FunctionRef<absl::Status()> run_step) {
  std::promise<void> completion;
  const auto watcher = std::async(std::launch::async, [finished = completion.get_future()] {
    while (!is_stop_pending()) {
      if (finished.wait_for(kSignalPollInterval) == std::future_status::ready) return;
    }
    if (finished.wait_for(kInterruptedStepTimeout) == std::future_status::ready) return;
    spdlog::info("stopped during start-up");
    std::_Exit(EXIT_SUCCESS);
  });
  absl::Status status = run_step();
  completion.set_value();
  watcher.wait();
  return status;
}

size_t raise_descriptor_limit() {
  rlimit limit{};
  TIDEMARK_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0, "getrlimit failed: errno={}", errno);
  const rlimit raised_limit{.rlim_cur = limit.rlim_max, .rlim_max = limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? raised_limit.rlim_cur : limit.rlim_cur;
}

absl::Status restart_process() {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  std::vector<char*> pointers(arguments.size() + 1, nullptr);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  // During execv, Linux refuses new threads to those that share this thread's file system state, and std::thread
  // then aborts the process. A sandbox may forbid this call, which leaves only that race.
  ::unshare(CLONE_FS);
  // Libraries open descriptors without O_CLOEXEC, which would keep ports and locks. Other threads go on opening
  // them until execv, so this one first takes its own copy of the descriptor table.
  if (::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC) == 0) {
    // The running binary, even if an upgrade has replaced the file at its path.
    ::execv("/proc/self/exe", pointers.data());
  }
  return absl::ErrnoToStatus(errno, "cannot restart the process");
}

}  // namespace tidemark::server
