#pragma once

#include <deque>

#include "cluster/scrub/scrub_service.h"
#include "cql/session/session.h"
#include "server/statement_services.h"
#include "simulation/cluster.h"
#include "simulation/cql/sparse_shard_client.h"

namespace tidemark::simulation::application {

inline constexpr const char* kSuperuserName = "admin";
inline constexpr const char* kPassword = "password";  // Of every role.

// The server's end of a client connection. Does what server::ClientConnections does for a real socket.
class ServerSocket {
 public:
  // `send_bytes` gets an empty string when the server closes the connection. With `merges_segments`, unread bytes take
  // the receive time of the last ones, as on Linux.
  ServerSocket(Process& process, cql::SessionHost& host, bool merges_segments,
               std::function<void(std::string)> send_bytes);
  ~ServerSocket() { send_bytes_(""); }

  // Both stand for the kernel, so they also work while the process is paused.
  void receive_bytes(std::string_view bytes);
  void close_socket();

 private:
  struct Input {
    std::string bytes;
    MonotonicTime min_receive_time;
    MonotonicTime receive_time;
  };

  void schedule_poll();
  void poll_socket();

  Process& process_;
  std::function<void(std::string)> send_bytes_;
  const bool merges_segments_;
  std::deque<Input> unread_inputs_;
  bool is_closed_ = false;
  bool is_poll_scheduled_ = false;
  std::optional<cql::Session> session_;
};

// The production sessions and statement services on one boot of a simulated node.
class Server {
 public:
  // Call from a boot listener, and attach the result to the boot.
  Server(Cluster& cluster, Node& node, bool is_authentication_enabled);
  ~Server();

  // Returns an expired pointer if the node does not accept clients yet. A socket ends with the boot.
  std::weak_ptr<ServerSocket> accept_connection(bool merges_segments, std::function<void(std::string)> send_bytes);

 private:
  void run_on_worker(Task task);
  void follow_assignments();

  Cluster& cluster_;
  Node& node_;
  Boot& boot_;
  cql::SessionService session_service_;
  SparseShardClient shard_client_;
  cluster::ScrubService scrub_service_;  // Conflict searches read through it.
  std::optional<server::StatementServices> statements_;
  std::optional<cql::SessionHost> session_host_;
  std::vector<std::shared_ptr<ServerSocket>> sockets_;
};

// Runs a Server on every boot of the cluster's nodes.
class ServerDirectory {
 public:
  // Call before the nodes start.
  ServerDirectory(Cluster& cluster, bool is_authentication_enabled);

  // Null while the node is stopped.
  [[nodiscard]] std::shared_ptr<Server> find_server(NodeId node_id) { return servers_[node_id].lock(); }

  Cluster& cluster;
  const bool is_authentication_enabled;
  bool merges_segments = false;  // See ServerSocket.

 private:
  std::map<NodeId, std::weak_ptr<Server>> servers_;
};

}  // namespace tidemark::simulation::application
