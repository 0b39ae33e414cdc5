#include "cli/roll/node_restart.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <map>
#include <thread>

#include "base/status_macros.h"
#include "cli/local/wait_until.h"
#include "cluster/address.h"
#include "net/socket.h"
#include "server/cluster_view.h"

namespace tidemark::cli {
namespace {

// Some drivers retry a draining node's refusal only once, so two nodes should not begin to drain together.
constexpr Duration kCommandInterval = std::chrono::milliseconds(250);
constexpr int kConnectTimeoutMillis = 2000;

absl::StatusOr<pid_t> spawn_command(const std::string& command, const server::NodeStatus& node,
                                    const std::string& release) {
  TIDEMARK_ASSIGN_OR_RETURN(const cluster::Address address, cluster::parse_address(node.admin_address()));
  std::vector<std::string> arguments{"env",
                                     fmt::format("TIDEMARK_NODE_ID={}", node.node_id()),
                                     "TIDEMARK_NODE_HOST=" + address.host,
                                     "TIDEMARK_NODE_REGION=" + node.region(),
                                     "TIDEMARK_NODE_RACK=" + node.rack(),
                                     "TIDEMARK_RELEASE=" + release,
                                     "/bin/sh",
                                     "-c",
                                     command};
  std::vector<char*> pointers(arguments.size() + 1, nullptr);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  pid_t pid = 0;
  const int error_number = ::posix_spawn(&pid, "/usr/bin/env", &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return absl::ErrnoToStatus(error_number, "cannot run --command");
  return pid;
}

absl::Status check_exit_status(uint32_t node_id, int wait_status) {
  if (wait_status == 0) return absl::OkStatus();
  return absl::AbortedError(
      WIFEXITED(wait_status)
          ? fmt::format("the command for node {} exited with status {}", node_id, WEXITSTATUS(wait_status))
          : fmt::format("the command for node {} got signal {}", node_id, WTERMSIG(wait_status)));
}

}  // namespace

absl::Status restart_with_command(const std::string& command, const std::vector<server::NodeStatus>& nodes,
                                  const std::string& release, Duration timeout) {
  absl::Status status;
  std::map<uint32_t, pid_t> pids;  // By node id.
  for (const server::NodeStatus& node : nodes) {
    if (!pids.empty()) std::this_thread::sleep_for(kCommandInterval);
    const absl::StatusOr<pid_t> pid = spawn_command(command, node, release);
    status.Update(pid.status());
    if (pid.ok()) pids[node.node_id()] = *pid;
  }
  const auto reap_process = [&](const auto& entry) {
    int wait_status = 0;
    if (::waitpid(entry.second, &wait_status, WNOHANG) == 0) return false;
    status.Update(check_exit_status(entry.first, wait_status));
    return true;
  };
  const auto have_all_exited = [&] {
    std::erase_if(pids, reap_process);
    return pids.empty();
  };
  if (wait_until(timeout, have_all_exited, std::chrono::milliseconds(20))) return status;
  return absl::DeadlineExceededError(fmt::format("the command for node {} (pid {}) is still running after {} s",
                                                 pids.begin()->first, pids.begin()->second,
                                                 timeout / std::chrono::seconds(1)));
}

bool accepts_clients(const server::NodeStatus& node) {
  const absl::StatusOr<cluster::Address> address = cluster::parse_address(node.cql_address());
  if (!address.ok()) return false;
  const auto socket = net::open_connecting_socket(/*source=*/{}, server::make_socket_address(*address));
  if (!socket.ok()) return false;
  pollfd request{.fd = socket->get_value(), .events = POLLOUT};
  return ::poll(&request, 1, kConnectTimeoutMillis) == 1 && request.revents == POLLOUT;
}

}  // namespace tidemark::cli
