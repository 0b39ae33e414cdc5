#include <sys/stat.h>

#include <map>
#include <memory>

#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/local/cluster_report.h"
#include "cli/local/cpu_throttle.h"
#include "cli/local/emulator_process.h"
#include "cli/local/faults.h"
#include "cli/local/start_cluster.h"

namespace tidemark::cli {
namespace {

constexpr int kMaxCqlPort = 65535 - kProxyPortOffset;

// The options of all subcommands; each uses some.
struct LocalOptions {
  std::string directory;
  StartOptions start;
  std::vector<std::string> environment;
  int timeout_seconds = 120;
  size_t spare_count = 1;
  std::vector<std::string> region_names;
  bool requires_serving = false;
  bool is_json = false;
  std::vector<size_t> node_indexes;
  std::vector<size_t> peer_indexes;
  std::string direction = "both";
  Degradation degradation;
  LinkFault link_fault;
  bool has_link_fault = false;
  pid_t pid = 0;

  [[nodiscard]] std::filesystem::path get_directory() const {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(directory));
  }
  [[nodiscard]] LaunchOptions get_launch_options(bool waits_for_serving) const {
    return {environment, std::chrono::seconds(timeout_seconds), waits_for_serving};
  }
};

using SharedOptions = std::shared_ptr<LocalOptions>;
using ClusterAction = absl::Status (*)(const LocalCluster&, const LocalOptions&);

CLI::App& add_subcommand(CLI::App& parent, const SharedOptions& options, const char* name, const char* description) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("--dir", options->directory, "The cluster's directory")->type_name("DIRECTORY")->required();
  // The directory holds the generated password, so only its owner may read what is created in it.
  command.preparse_callback([](size_t /*argument_count*/) { ::umask(S_IRWXG | S_IRWXO); });
  return command;
}

// Adds a subcommand that acts on an existing cluster.
CLI::App& add_subcommand(CLI::App& parent, const SharedOptions& options, const char* name, const char* description,
                         ClusterAction action) {
  CLI::App& command = add_subcommand(parent, options, name, description);
  set_command_action(command, [options, action]() -> absl::Status {
    TIDEMARK_ASSIGN_OR_RETURN(ClusterSettings settings, load_settings(options->get_directory()));
    const LocalCluster cluster(options->get_directory(), std::move(settings));
    TIDEMARK_RETURN_IF_ERROR(cluster.check_node_indexes(options->node_indexes));
    TIDEMARK_RETURN_IF_ERROR(cluster.check_node_indexes(options->peer_indexes));
    return action(cluster, *options);
  });
  return command;
}

CLI::App& add_node_option(CLI::App& command, LocalOptions& options) {
  command.add_option("--node,--nodes", options.node_indexes, "Node indexes, from 0")
      ->type_name("I,J")
      ->delimiter(',')
      ->required();
  return command;
}

void add_launch_options(CLI::App& command, LocalOptions& options) {
  command.add_option("--binary", options.start.binary, "The tidemark binary that the nodes run from now on")
      ->check(CLI::ExistingFile);
  command.add_option("--env", options.environment, "An environment variable for the nodes that are started")
      ->type_name("NAME=VALUE");
  command.add_option("--timeout", options.timeout_seconds, "Seconds to wait for the nodes")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
}

void add_start_subcommand(CLI::App& parent, const SharedOptions& options) {
  CLI::App& command = add_subcommand(parent, options, "start", "Create or reopen a cluster and wait until it serves");
  StartOptions& start = options->start;
  command.add_option("--nodes", start.node_count, "Number of nodes, assigned in turn to east, west and europe [3]")
      ->check(CLI::Range(kReplicaCount, kMaxLocalNodeCount));
  command.add_option("--racks", start.rack_count, "Racks per region, to which its nodes are assigned in turn [0]")
      ->check(CLI::Range(size_t{0}, kMaxLocalNodeCount));
  command.add_option("--cql-port", start.cql_port, "CQL port of all nodes; the next three are used too [9042]")
      ->check(CLI::Range(1, kMaxCqlPort));
  command.add_option("--wan", start.wan_profile, "Network between the regions [none]")
      ->check(CLI::IsMember({"none", "reference", "lossy"}));
  command.add_option("--bandwidth", start.bandwidth_mbit, "Mbit/s that a node can send to other regions [0: no limit]")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--slow-nodes", start.slow_nodes, "Apply --bandwidth only to the links from and to these nodes")
      ->delimiter(',')
      ->needs("--bandwidth");
  command.add_flag("--direct", start.is_direct, "Omit the WAN emulator, for throughput benchmarks; no partitions");
  command.add_flag("--auth", start.has_authentication, "Require passwords and generate one for the superuser");
  command.add_option("--loops", start.loop_count, "Event loops per node [its share of the cores, at most 4]")
      ->check(CLI::PositiveNumber);
  command.add_option("--memory", start.memory_mib, "Memory limit per node in MiB [its share, at most 2048]")
      ->check(CLI::PositiveNumber);
  command.add_option("--set", start.config_assignments, "A configuration key in TOML syntax; KEY= removes it")
      ->type_name("KEY=VALUE");
  add_launch_options(command, *options);
  command.add_flag("--json", options->is_json, "Print the status as JSON");
  set_command_action(command, [options]() -> absl::Status {
    TIDEMARK_ASSIGN_OR_RETURN(const LocalCluster cluster, start_cluster(options->get_directory(), options->start,
                                                                        options->get_launch_options(true)));
    print_cluster_report(cluster, options->is_json);
    return absl::OkStatus();
  });
}

void add_spare_subcommand(CLI::App& parent, const SharedOptions& options) {
  CLI::App& command = add_subcommand(parent, options, "add-node", "Start spare nodes for `tidemark node add`");
  command.add_option("--count", options->spare_count, "Number of nodes, assigned to the next regions in turn")
      ->check(CLI::Range(size_t{1}, kMaxLocalNodeCount))
      ->capture_default_str();
  command.add_option("--regions", options->region_names, "The three names, after `tidemark region rename`")
      ->delimiter(',')
      ->expected(kReplicaCount);
  command.add_flag("--json", options->is_json, "Print the status as JSON");
  set_command_action(command, [options]() -> absl::Status {
    TIDEMARK_ASSIGN_OR_RETURN(const LocalCluster cluster,
                              start_spare_nodes(options->get_directory(), options->spare_count, options->region_names,
                                                options->get_launch_options(true)));
    print_cluster_report(cluster, options->is_json);
    return absl::OkStatus();
  });
}

absl::Status run_status(const LocalCluster& cluster, const LocalOptions& options) {
  print_cluster_report(cluster, options.is_json);
  return absl::OkStatus();
}

absl::Status run_stop(const LocalCluster& cluster, const LocalOptions& /*options*/) { return cluster.stop_cluster(); }

absl::Status run_kill(const LocalCluster& cluster, const LocalOptions& options) {
  return kill_nodes(cluster, options.node_indexes);
}

absl::Status run_pause(const LocalCluster& cluster, const LocalOptions& options) {
  return pause_nodes(cluster, options.node_indexes);
}

absl::Status run_resume(const LocalCluster& cluster, const LocalOptions& options) {
  return resume_nodes(cluster, options.node_indexes);
}

absl::Status run_restart(const LocalCluster& cluster, const LocalOptions& options) {
  return restart_nodes(cluster, options.node_indexes, options.start.binary,
                       options.get_launch_options(options.requires_serving));
}

const std::map<std::string, LinkDirection> kLinkDirections = {
    {"both", LinkDirection::kBoth}, {"outgoing", LinkDirection::kOutgoing}, {"incoming", LinkDirection::kIncoming}};

absl::Status run_partition(const LocalCluster& cluster, const LocalOptions& options) {
  const LinkDirection direction = kLinkDirections.at(options.direction);
  if (options.link_fault.is_wan_only)
    return cut_wan_links(cluster, options.node_indexes, options.peer_indexes, direction);
  return partition_nodes(cluster, options.node_indexes, options.peer_indexes, direction);
}

absl::Status run_degrade(const LocalCluster& cluster, const LocalOptions& options) {
  Degradation degradation = options.degradation;
  if (options.has_link_fault) {
    degradation.link_fault = options.link_fault;
    degradation.link_fault->direction = kLinkDirections.at(options.direction);
  }
  if (!degradation.disk_iops && !degradation.cpu_percent && !degradation.link_fault) {
    return absl::InvalidArgumentError(
        "name a fault: --disk-iops, --cpu-percent, --delay, --jitter, --loss or --max-datagram-bytes");
  }
  return degrade_nodes(cluster, options.node_indexes, degradation);
}

absl::Status run_heal(const LocalCluster& cluster, const LocalOptions& /*options*/) { return heal_cluster(cluster); }

absl::Status run_reset(const LocalCluster& cluster, const LocalOptions& /*options*/) { return reset_links(cluster); }

absl::Status run_emulator(const LocalCluster& cluster, const LocalOptions& /*options*/) {
  return run_emulator_process(cluster.get_directory());
}

CLI::Option* add_cpu_option(CLI::App& command, LocalOptions& options) {
  return command
      .add_option("--cpu-percent", options.degradation.cpu_percent, "Run for only this share of every 100 ms")
      ->check(CLI::Range(1, 99));
}

void add_direction_option(CLI::App& command, LocalOptions& options) {
  command.add_option("--direction", options.direction, "Which traffic of --nodes is affected")
      ->check(CLI::IsMember(kLinkDirections))
      ->capture_default_str();
}

void add_degrade_subcommand(CLI::App& parent, const SharedOptions& options) {
  CLI::App& command = add_subcommand(parent, options, "degrade", "Slow down nodes' disks, CPUs or links", run_degrade);
  add_node_option(command, *options);
  command.add_option("--disk-iops", options->degradation.disk_iops, "Syncs and direct reads and writes per second")
      ->check(CLI::Range(0.01, 1e6));
  add_cpu_option(command, *options);
  const auto add_link_option = [&](const char* name, auto& value, const char* description, const CLI::Range& range) {
    command.add_option(name, value, description)->check(range)->each([options](const std::string& /*text*/) {
      options->has_link_fault = true;
    });
  };
  LinkFault& fault = options->link_fault;
  add_link_option("--delay", fault.delay_millis, "Milliseconds added each way", CLI::Range(0.0, 60'000.0));
  add_link_option("--jitter", fault.jitter_millis, "Up to this many further milliseconds each way",
                  CLI::Range(0.0, 60'000.0));
  add_link_option("--loss", fault.loss_percent, "Percent of the packets lost each way", CLI::Range(0.0, 90.0));
  add_link_option("--max-datagram-bytes", fault.max_datagram_bytes, "Drop larger UDP payloads", CLI::Range(0, 65535));
  add_direction_option(command, *options);
  command.add_flag("--wan-only", fault.is_wan_only, "Degrade only the links to other regions");
}

void add_throttle_subcommand(CLI::App& parent, const SharedOptions& options) {
  CLI::App& command = *parent.add_subcommand("throttle", "Limit the CPU time of any process, until interrupted");
  command.add_option("--pid", options->pid, "The process")->check(CLI::Range(2, INT32_MAX))->required();
  add_cpu_option(command, *options)->required();
  set_command_action(command, [options] { return throttle_process(options->pid, *options->degradation.cpu_percent); });
}

}  // namespace

void add_local_command(CLI::App& app) {
  const auto options = std::make_shared<LocalOptions>();
  CLI::App& local = *app.add_subcommand("local", "Run a three-region cluster on this machine and inject faults");
  local.require_subcommand(1);

  add_start_subcommand(local, options);
  add_spare_subcommand(local, options);
  add_subcommand(local, options, "status", "Show each node's addresses and state", run_status)
      .add_flag("--json", options->is_json, "Print JSON");
  add_subcommand(local, options, "stop", "Stop every process of the cluster and keep its data", run_stop);
  add_node_option(add_subcommand(local, options, "kill", "Send nodes SIGKILL", run_kill), *options);
  add_node_option(add_subcommand(local, options, "pause", "Send nodes SIGSTOP", run_pause), *options);
  add_node_option(add_subcommand(local, options, "resume", "Send nodes SIGCONT", run_resume), *options);

  CLI::App& restart =
      add_subcommand(local, options, "restart", "Start nodes again, after SIGTERM if they run", run_restart);
  add_launch_options(add_node_option(restart, *options), *options);
  restart.add_flag("--wait", options->requires_serving, "Wait until the nodes serve, not only until they run");

  CLI::App& partition = add_subcommand(local, options, "partition", "Cut nodes off from other nodes", run_partition);
  add_node_option(partition, *options);
  partition.add_option("--from", options->peer_indexes, "Cut only the links to these nodes")
      ->type_name("I,J")
      ->delimiter(',');
  add_direction_option(partition, *options);
  partition.add_flag("--wan-only", options->link_fault.is_wan_only, "Cut only the links to other regions");
  add_degrade_subcommand(local, options);
  add_throttle_subcommand(local, options);
  add_subcommand(local, options, "heal", "End all partitions and degradations", run_heal);
  add_subcommand(local, options, "reset-links", "Reset every connection between nodes", run_reset);
  // An empty group hides the subcommand from --help.
  add_subcommand(local, options, "emulate-wan", "Run the WAN emulator in the foreground", run_emulator).group("");
}

}  // namespace tidemark::cli
