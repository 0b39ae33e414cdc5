#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <iostream>
#include <list>
#include <memory>

#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/progress_wait.h"
#include "cli/recover/copy_export.h"
#include "cli/recover/problem.h"
#include "cli/recover/shard_copies.h"
#include "format/release.h"

namespace tidemark::cli {
namespace {

// A remedy can reveal a further problem, such as a time jump, damage or a conflicting copy.
constexpr size_t kMaxRoundCount = 10;
// Exceeds the time in which nodes that have just started connect.
constexpr Duration kLinkCheckInterval = std::chrono::seconds(5);

struct Options {
  AdminOptions admin;
  RecoveryOptions recovery;
  ExportOptions copy_export;
  std::vector<std::string> discarded_directories;
  std::vector<std::string> lost_table_ids;
  bool is_confirmed = false;
  bool is_dry_run = false;
  uint32_t timeout_seconds = 24 * 3600;
};

struct Diagnosis {
  ClusterSurvey survey;
  std::vector<Problem> problems;  // They refer to `survey`.
};

bool is_blocking(const Problem& problem) { return problem.kind != kFrozenCopiesKind; }

// Shards and members change only while every running node has this release.
void add_upgrade_problem(Diagnosis& diagnosis) {
  const std::set<uint32_t> node_ids = diagnosis.survey.list_old_release_nodes();
  const auto needs_this_release = [](const Problem& problem) {
    return problem.kind == "blocked_shards" || problem.kind == "absent_members";
  };
  if (node_ids.empty() || absl::c_none_of(diagnosis.problems, needs_this_release)) return;
  diagnosis.problems.push_back(
      {.kind = "old_release",
       .summary = fmt::format("Restart nodes {} on release {}, with their data directories and without `upgrade roll`, "
                              "and run this command again.",
                              fmt::join(node_ids, ", "), format::kReleaseName),
       .details = {{"node_ids", node_ids}}});
}

// A node that answers this command counts as present, although the others may not reach it.
std::string describe_down_link(const AdminClient& client) {
  const absl::StatusOr<server::ClusterStatus> status = client.fetch_status();
  if (!status.ok() || status->down_links().empty()) return "";
  return fmt::format(
      "; nodes {} and {} cannot reach each other: repair that link, or stop the node that is cut off and run the "
      "command again",
      status->down_links(0).lower_node_id(), status->down_links(0).higher_node_id());
}

// As retry_with_progress, but a long wait also names a link that is down.
absl::Status wait_for_cluster(const AdminClient& client, const Options& options,
                              absl::FunctionRef<absl::Status()> attempt) {
  MonotonicTime check_time = std::chrono::steady_clock::now();
  std::string link_text;
  return retry_with_progress(std::chrono::seconds(options.timeout_seconds), [&] {
    absl::Status status = attempt();
    if (!absl::IsUnavailable(status)) return status;
    if (std::chrono::steady_clock::now() >= check_time + kLinkCheckInterval) {
      link_text = describe_down_link(client);
      check_time = std::chrono::steady_clock::now();
    }
    return absl::UnavailableError(std::string(status.message()) + link_text);
  });
}

// Waits for nodes that are still starting, but not for the node of `client`.
// With `awaits_clock`, it also waits until there is a clock or a problem.
absl::Status diagnose_cluster(const AdminClient& client, const Options& options, Diagnosis& diagnosis,
                              bool awaits_clock = false) {
  return wait_for_cluster(client, options, [&]() -> absl::Status {
    diagnosis.problems.clear();
    absl::StatusOr<ClusterSurvey> survey = survey_cluster(client);
    if (!survey.ok()) return absl::FailedPreconditionError(survey.status().message());
    diagnosis.survey = *std::move(survey);
    TIDEMARK_RETURN_IF_ERROR(diagnosis.survey.check_nodes_have_started());
    if (options.recovery.removes_absent_nodes) diagnosis.problems = plan_eviction(diagnosis.survey);
    for (ProblemFinder* find_problems : kProblemFinders) {
      TIDEMARK_ASSIGN_OR_RETURN(std::vector<Problem> problems, find_problems(diagnosis.survey, options.recovery));
      absl::c_move(problems, std::back_inserter(diagnosis.problems));
    }
    add_upgrade_problem(diagnosis);
    if (!awaits_clock || absl::c_any_of(diagnosis.problems, is_blocking)) return absl::OkStatus();
    TIDEMARK_ASSIGN_OR_RETURN(const ShardCopies copies, fetch_shard_copies(diagnosis.survey));
    return copies.has_clock ? absl::OkStatus() : absl::UnavailableError("the clock is starting");
  });
}

void print_diagnosis(const Diagnosis& diagnosis) {
  const ClusterSurvey& survey = diagnosis.survey;
  fmt::print("Cluster {:?}: {} of {} nodes answer.\n", survey.record.cluster_name(), survey.identities.size(),
             survey.record.members_size());
  if (!survey.absent_node_ids.empty()) fmt::print("Absent nodes: {}.\n", fmt::join(survey.absent_node_ids, ", "));
  if (diagnosis.problems.empty()) fmt::print("Nothing needs recovery.\n");
  for (const Problem& problem : diagnosis.problems) {
    fmt::print("\n{}\n", problem.summary);
    if (!problem.table.empty()) print_table(problem.table);
  }
  std::fflush(stdout);
}

void print_json_report(const std::list<Diagnosis>& rounds, bool is_applied) {
  const Diagnosis& diagnosis = rounds.front();
  nlohmann::ordered_json report{{"cluster_name", diagnosis.survey.record.cluster_name()},
                                {"absent_node_ids", diagnosis.survey.absent_node_ids},
                                {"is_applied", is_applied},
                                {"problems", nlohmann::ordered_json::array()}};
  for (const Diagnosis& round : rounds) {
    for (const Problem& problem : round.problems) {
      report["problems"].push_back({{"kind", problem.kind},
                                    {"summary", problem.summary},
                                    {"has_remedy", problem.apply_remedy != nullptr},
                                    {"details", problem.details}});
    }
  }
  fmt::print("{}\n", report.dump(2));
}

// Replaces `diagnosis` with a current one, and fails unless that is what the operator has confirmed.
absl::Status ask_for_confirmation(const AdminClient& client, const Options& options, Diagnosis& diagnosis) {
  std::string answer;
  if (!options.admin.prints_json) {
    fmt::print(stderr, "\nStart the absent nodes instead if you can; otherwise make sure that they are stopped.\n");
    fmt::print(stderr, "Type \"yes\" to continue: ");
    if (!std::getline(std::cin, answer)) fmt::print(stderr, "\n");
  }
  if (absl::StripAsciiWhitespace(answer) != "yes") {
    return absl::CancelledError("nothing was changed; confirm with --yes");
  }
  const std::vector<Problem> confirmed_problems = diagnosis.problems;
  TIDEMARK_RETURN_IF_ERROR(diagnose_cluster(client, options, diagnosis));
  if (std::ranges::equal(confirmed_problems, diagnosis.problems, &Problem::has_same_consequences)) {
    return absl::OkStatus();
  }
  return absl::AbortedError("the cluster has changed meanwhile, and nothing was changed; run the command again");
}

absl::Status apply_remedies(const AdminClient& client, const std::vector<Problem>& problems, const Options& options) {
  for (const Problem& problem : problems) {
    if (!is_blocking(problem)) continue;
    TIDEMARK_RETURN_IF_ERROR(problem.apply_remedy());
    TIDEMARK_RETURN_IF_ERROR(wait_for_cluster(client, options, problem.check_progress));
  }
  return absl::OkStatus();
}

absl::Status resolve_problems(const AdminClient& client, const Options& options, Diagnosis& diagnosis,
                              bool& is_applied) {
  const std::vector<Problem>& problems = diagnosis.problems;
  if (absl::c_none_of(problems, is_blocking) || options.is_dry_run) return absl::OkStatus();
  if (absl::c_any_of(problems,
                     [](const Problem& problem) { return is_blocking(problem) && problem.apply_remedy == nullptr; })) {
    return absl::FailedPreconditionError("a problem has no remedy, and nothing was changed");
  }
  if (!options.is_confirmed) TIDEMARK_RETURN_IF_ERROR(ask_for_confirmation(client, options, diagnosis));
  is_applied = true;
  for (size_t attempt_count = 1;; ++attempt_count) {
    absl::Status status = apply_remedies(client, problems, options);
    if (status.ok() || problems.front().kind != "absent_members" || attempt_count == kMaxRoundCount) return status;
    // That remedy is a compare-and-set of the cluster record, which the nodes change too.
    const std::vector<Problem> confirmed_problems = problems;
    const uint64_t revision = diagnosis.survey.record.revision();
    if (!diagnose_cluster(client, options, diagnosis).ok() || diagnosis.survey.record.revision() == revision ||
        !std::ranges::equal(confirmed_problems, problems, &Problem::has_same_consequences)) {
      return status;
    }
  }
}

// Resolves the problems that the first round's remedies reveal. The options that give up unexported data do not extend
// to them.
absl::Status run_later_rounds(const AdminClient& client, Options options, std::list<Diagnosis>& rounds) {
  options.recovery = {.exports = std::move(options.recovery.exports),
                      .lost_table_ids = std::move(options.recovery.lost_table_ids)};
  while (true) {
    Diagnosis& diagnosis = rounds.emplace_back();
    TIDEMARK_RETURN_IF_ERROR(diagnose_cluster(client, options, diagnosis, /*awaits_clock=*/true));
    if (!options.admin.prints_json && !diagnosis.problems.empty()) print_diagnosis(diagnosis);
    if (absl::c_none_of(diagnosis.problems, is_blocking)) break;
    if (rounds.size() > kMaxRoundCount)
      return absl::AbortedError("further problems have appeared; run the command again");
    bool is_applied = false;
    TIDEMARK_RETURN_IF_ERROR(resolve_problems(client, options, diagnosis, is_applied));
  }
  if (!options.admin.prints_json && rounds.back().problems.empty()) fmt::print("\nThe cluster has recovered.\n");
  return absl::OkStatus();
}

absl::Status recover_cluster(Options options) {
  if (options.admin.url.empty()) return absl::InvalidArgumentError("--admin is required, except with --export");
  for (const std::string& text : options.lost_table_ids) {
    uint64_t table_id = 0;
    if (!absl::SimpleHexAtoi(text, &table_id))
      return absl::InvalidArgumentError(fmt::format("--accept-table-loss {:?} is not a hexadecimal table id", text));
    options.recovery.lost_table_ids.insert(table_id);
  }
  for (const std::string& directory : options.discarded_directories) {
    TIDEMARK_ASSIGN_OR_RETURN(options.recovery.exports.emplace_back(), verify_export(directory));
  }
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options.admin));
  std::list<Diagnosis> rounds;
  Diagnosis& diagnosis = rounds.emplace_back();
  TIDEMARK_RETURN_IF_ERROR(diagnose_cluster(client, options, diagnosis));
  if (!options.admin.prints_json) print_diagnosis(diagnosis);
  bool is_applied = false;
  absl::Status status = resolve_problems(client, options, diagnosis, is_applied);
  if (status.ok() && is_applied) status = run_later_rounds(client, options, rounds);
  if (options.admin.prints_json) print_json_report(rounds, is_applied);
  if (status.ok() && !options.is_dry_run && !rounds.back().problems.empty())
    return absl::FailedPreconditionError(
        "every shard has a quorum, but copies stay frozen until they are exported and discarded");
  return status;
}

}  // namespace

void add_recover_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("recover", "Show what blocks the cluster, and continue from what survives");
  add_admin_options(command, options->admin);
  CLI::Option* confirmation = command.add_flag("--yes", options->is_confirmed, "Do not ask for confirmation");
  command.add_flag("--dry-run", options->is_dry_run, "Only report")->excludes(confirmation);
  command.add_option("--discard-exported", options->discarded_directories,
                     "Delete and rebuild the frozen or conflicting copies that this directory of --export holds");
  command
      .add_option("--accept-table-loss", options->lost_table_ids,
                  "Discard the copies although their exports cannot restore all values of the tables with these ids")
      ->delimiter(',')
      ->needs("--discard-exported");
  command.add_flag("--accept-empty-shards", options->recovery.accepts_empty_shards,
                   "Let shards without a copy start empty");
  command.add_flag("--remove-absent-nodes", options->recovery.removes_absent_nodes,
                   "Remove the nodes that do not answer, and give their replicas to other nodes of their regions");
  command.add_flag("--drop-orphaned-stores", options->recovery.drops_orphaned_stores,
                   "Delete the rows of the tables whose schemas a recovery has lost");
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait for each step, which goes on afterwards")
      ->capture_default_str();
  command.get_option("--admin")->required(false);
  CLI::Option* export_option =
      command
          .add_option("--export", options->copy_export.directory,
                      "Write the copies of a stopped node into this new directory for `restore`, and change nothing; "
                      "--admin supplies the schemas that the node lacks")
          ->excludes("--yes", "--dry-run", "--discard-exported", "--accept-empty-shards", "--remove-absent-nodes",
                     "--drop-orphaned-stores");
  export_option->needs(
      command.add_option("--data-directory", options->copy_export.data_directory, "The node's data directory")
          ->needs(export_option));
  command
      .add_option("--schemas-from", options->copy_export.schema_directories,
                  "Another export or a backup, which supplies the schemas that the node lacks before --admin does")
      ->needs(export_option);
  set_command_action(command, [options, export_option] {
    return export_option->count() > 0 ? export_copies(options->copy_export, options->admin) : recover_cluster(*options);
  });
}

}  // namespace tidemark::cli
