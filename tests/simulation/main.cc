// Runs seeds of the deterministic simulation on all cores, and prints the command that replays each failure.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "simulation/accident_scenario.h"
#include "simulation/batch_scenario.h"
#include "simulation/catalog_workload.h"
#include "simulation/cql/scenario.h"
#include "simulation/damage_scenario.h"
#include "simulation/directory_scenario.h"
#include "simulation/driver_scenario.h"
#include "simulation/lost_votes_scenario.h"
#include "simulation/membership_scenario.h"
#include "simulation/outage_scenario.h"
#include "simulation/scenario.h"
#include "simulation/schema_accident_scenario.h"
#include "simulation/serial_scenario.h"

namespace tidemark::simulation {
namespace {

const std::map<std::string, void (*)(Simulator&)> kScenarios{
    {"replication", run_replication_scenario}, {"accident", run_accident_scenario},
    {"damage", run_damage_scenario},           {"batch", run_batch_scenario},
    {"driver", run_driver_scenario},           {"catalog", run_catalog_scenario},
    {"serial", run_serial_scenario},           {"membership", run_membership_scenario},
    {"directory", run_directory_scenario},     {"schema_accident", run_schema_accident_scenario},
    {"outage", run_outage_scenario},           {"seal", run_seal_scenario},
    {"seal_damage", run_seal_damage_scenario}, {"eviction", run_eviction_scenario},
    {"lost_votes", run_lost_votes_scenario},   {"roles", run_role_scenario}};

constexpr const char* kCqlScenarioName = "cql";

struct Arguments {
  std::string scenario = "replication";
  uint64_t first_seed = std::random_device{}();
  uint64_t seed_count = 1;
  unsigned thread_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 10;
  bool is_tracing = false;
  std::vector<std::string> required_feature_names;
  std::vector<std::string> excluded_feature_names;
};

thread_local uint64_t current_seed = 0;

void report_abort(int /*signal_number*/) { fmt::print(stderr, "seed {} aborted\n", current_seed); }

application::Features parse_features(const std::vector<std::string>& names) {
  application::Features features;
  for (const std::string& name : names) features.insert(application::kFeaturesByName.at(name));
  return features;
}

void run_scenario(const Arguments& arguments, Simulator& simulator) {
  if (arguments.scenario != kCqlScenarioName) return kScenarios.at(arguments.scenario)(simulator);
  application::run_cql_scenario(
      simulator, {parse_features(arguments.required_feature_names), parse_features(arguments.excluded_feature_names)});
}

std::string format_replay_command(const Arguments& arguments) {
  const auto format_option = [](const char* option, const std::vector<std::string>& names) {
    return names.empty() ? "" : fmt::format(" {} {}", option, fmt::join(names, ","));
  };
  return fmt::format("simulate --scenario {}{}{} --first-seed {} --trace", arguments.scenario,
                     format_option("--with", arguments.required_feature_names),
                     format_option("--without", arguments.excluded_feature_names), current_seed);
}

int run_seeds(const Arguments& arguments) {
  std::atomic<uint64_t> next_index = 0;
  std::atomic<uint64_t> failure_count = 0;
  uint64_t success_count = 0;
  std::map<std::string, uint64_t> event_counts;
  std::mutex mutex;
  const auto run_thread = [&] {
    for (uint64_t index = next_index++; index < arguments.seed_count && failure_count < arguments.max_failure_count;
         index = next_index++) {
      current_seed = arguments.first_seed + index;
      Simulator simulator(current_seed);
      simulator.is_tracing = arguments.is_tracing;
      try {
        run_scenario(arguments, simulator);
        const std::lock_guard lock(mutex);
        ++success_count;
        for (const auto& [name, count] : simulator.get_event_counts()) event_counts[name] += count;
      } catch (const std::exception& error) {
        ++failure_count;
        fmt::print("violation at {:.3f} s: {}\n  replay: {}\n",
                   std::chrono::duration<double>(simulator.get_time()).count(), error.what(),
                   format_replay_command(arguments));
      }
    }
  };
  std::vector<std::jthread> threads(arguments.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_thread);
  threads.clear();
  for (const auto& [name, count] : event_counts) fmt::print("{:>12} {}\n", count, name);
  fmt::print("seeds from {}: {} without a violation, {} with one\n", arguments.first_seed, success_count,
             failure_count.load());
  return failure_count == 0 ? 0 : 1;
}

int run_main(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("Tidemark's deterministic simulation");
  app.add_option("--scenario", arguments.scenario)
      ->check(CLI::IsMember(kScenarios) | CLI::IsMember({kCqlScenarioName}))
      ->capture_default_str();
  app.add_option("--with", arguments.required_feature_names, "Features of every seed of the scenario cql")
      ->delimiter(',')
      ->check(CLI::IsMember(application::kFeaturesByName));
  app.add_option("--without", arguments.excluded_feature_names, "Features that the scenario cql leaves out")
      ->delimiter(',')
      ->check(CLI::IsMember(application::kFeaturesByName));
  app.add_option("--first-seed", arguments.first_seed, "Default: random");
  app.add_option("--seed-count", arguments.seed_count)->capture_default_str();
  app.add_option("--threads", arguments.thread_count, "Default: all cores")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.max_failure_count)->capture_default_str();
  app.add_flag("--trace", arguments.is_tracing, "Print every fault and answer");
  CLI11_PARSE(app, argument_count, argument_values);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // A timeout or an abort must not lose the violations so far.
  spdlog::set_level(arguments.is_tracing ? spdlog::level::debug : spdlog::level::off);
  std::signal(SIGABRT, report_abort);
  return run_seeds(arguments);
}

}  // namespace
}  // namespace tidemark::simulation

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the simulation with its message.
int main(int argument_count, char** argument_values) {
  return tidemark::simulation::run_main(argument_count, argument_values);
}
