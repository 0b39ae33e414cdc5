#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <string>
#include <thread>

#include "net/certificates.h"
#include "net/event_loop.h"
#include "net/socket.h"
#include "net/tls.h"

namespace tidemark::net {

// Returns whether `predicate` became true within a timeout that only a failing test reaches.
inline bool wait_until(const std::function<bool()>& predicate) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

// A free port on a loopback address that no concurrent test process uses.
inline SocketAddress find_free_address() {
  const auto process_id = static_cast<unsigned>(::getpid());
  static unsigned address_count = 0;
  const std::string host = "127." + std::to_string(128 + address_count++ % 100) + "." +
                           std::to_string(process_id / 250 % 250) + "." + std::to_string(process_id % 250 + 1);
  const FileDescriptor socket = open_listening_socket(SocketAddress::parse_address(host, 0).value()).value();
  return SocketAddress::get_local_address(socket.get_value());
}

inline TlsFiles write_tls_files(const std::filesystem::path& directory, const KeyPair& authority, const KeyPair& node) {
  std::filesystem::create_directories(directory);
  TlsFiles files{.ca_file = directory / "ca.pem",
                 .certificate_file = directory / "node.pem",
                 .private_key_file = directory / "node.key"};
  std::ofstream(files.ca_file) << authority.certificate;
  std::ofstream(files.certificate_file) << node.certificate;
  std::ofstream(files.private_key_file) << node.private_key;
  return files;
}

}  // namespace tidemark::net
