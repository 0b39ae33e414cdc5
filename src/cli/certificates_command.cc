#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/status_macros.h"
#include "cli/command.h"
#include "net/certificates.h"
#include "storage/file_system.h"

namespace tidemark::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityName = "ca";
constexpr int kAuthorityValidityDays = 7300;

struct CertificatesOptions {
  std::string directory;
  std::vector<std::string> nodes;
  int validity_days = 1825;
  bool is_json = false;
};

fs::path get_path(const CertificatesOptions& options, const std::string& name, const char* extension) {
  return fs::path(options.directory) / (name + extension);
}

bool has_files(const CertificatesOptions& options, const std::string& name) {
  return fs::exists(get_path(options, name, ".pem")) || fs::exists(get_path(options, name, ".key"));
}

absl::Status write_key_pair(const CertificatesOptions& options, const std::string& name, const net::KeyPair& key_pair) {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  const mode_t previous_mask = ::umask(S_IRWXG | S_IRWXO);
  const absl::Status status =
      storage::replace_file(file_system, options.directory, name + ".key", key_pair.private_key);
  ::umask(previous_mask);
  TIDEMARK_RETURN_IF_ERROR(status);
  return storage::replace_file(file_system, options.directory, name + ".pem", key_pair.certificate);
}

absl::StatusOr<net::KeyPair> load_or_create_authority(const CertificatesOptions& options) {
  if (!has_files(options, kAuthorityName)) return net::create_authority(kAuthorityValidityDays);
  storage::FileSystem& file_system = storage::get_posix_file_system();
  net::KeyPair authority;
  TIDEMARK_ASSIGN_OR_RETURN(authority.certificate,
                            storage::read_file(file_system, get_path(options, kAuthorityName, ".pem")));
  TIDEMARK_ASSIGN_OR_RETURN(authority.private_key,
                            storage::read_file(file_system, get_path(options, kAuthorityName, ".key")));
  return authority;
}

// Issues everything before it writes anything, so that bad input changes no file.
absl::Status create_certificates(const CertificatesOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const net::KeyPair authority, load_or_create_authority(options));
  std::map<std::string, net::KeyPair> key_pairs;
  for (const std::string& node : options.nodes) {
    const std::vector<std::string> hosts = absl::StrSplit(node, ',');
    TIDEMARK_ASSIGN_OR_RETURN(net::KeyPair key_pair, net::issue_certificate(authority, hosts, options.validity_days));
    const std::string& name = hosts.front();
    if (name == kAuthorityName || has_files(options, name) || !key_pairs.emplace(name, std::move(key_pair)).second) {
      return absl::AlreadyExistsError(
          fmt::format("{} or its key already exists or is requested twice", get_path(options, name, ".pem").string()));
    }
  }
  fs::create_directories(options.directory);
  if (!has_files(options, kAuthorityName)) TIDEMARK_RETURN_IF_ERROR(write_key_pair(options, kAuthorityName, authority));
  nlohmann::json report = {{"ca_file", get_path(options, kAuthorityName, ".pem")}};
  for (const auto& [name, key_pair] : key_pairs) {
    TIDEMARK_RETURN_IF_ERROR(write_key_pair(options, name, key_pair));
    const std::string certificate_file = get_path(options, name, ".pem");
    const std::string private_key_file = get_path(options, name, ".key");
    report["nodes"].push_back(
        {{"host", name}, {"certificate_file", certificate_file}, {"private_key_file", private_key_file}});
    if (!options.is_json) fmt::print("{}: {} {}\n", name, certificate_file, private_key_file);
  }
  if (options.is_json) {
    fmt::print("{}\n", report.dump(2));
  } else {
    fmt::print("Give {} to every node and client. Keep {} off the nodes.\n",
               get_path(options, kAuthorityName, ".pem").string(), get_path(options, kAuthorityName, ".key").string());
  }
  return absl::OkStatus();
}

}  // namespace

void add_certificates_command(CLI::App& app) {
  const auto options = std::make_shared<CertificatesOptions>();
  CLI::App& command = *app.add_subcommand("certificates", "Create TLS certificates for nodes, and their CA if needed");
  command.add_option("--dir", options->directory, "Holds ca.pem and ca.key, and receives HOST.pem and HOST.key")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option("--node", options->nodes, "One node's IP addresses and DNS names; repeat for each node")
      ->type_name("HOST[,HOST...]")
      ->required();
  command.add_option("--days", options->validity_days, "How long the nodes' certificates are valid")
      ->check(CLI::Range(1, kAuthorityValidityDays))
      ->capture_default_str();
  command.add_flag("--json", options->is_json, "Print the paths as JSON");
  set_command_action(command, [options] { return create_certificates(*options); });
}

}  // namespace tidemark::cli
