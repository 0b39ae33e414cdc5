#include "simulation/workload.h"

#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"

namespace tidemark::simulation {
namespace {

using replication::Outcome;
using replication::ReadLevel;
using std::chrono::milliseconds;

StoreName make_store_name(uint32_t generation) { return {.table_id = kFirstUserTableId, .generation = generation}; }

std::string make_row_key(size_t row) { return std::to_string(row); }

CellSet get_row_cells(size_t first_row, size_t end_row) {
  CellSet cells;
  for (size_t cell = first_row * kAttributeCount; cell < end_row * kAttributeCount; ++cell) cells.set(cell);
  return cells;
}

// Adds a partition, range, row or cell delete, and returns the cells that it covers.
CellSet add_delete(Simulator& simulator, MutationBuilder& builder) {
  const size_t row = simulator.draw_index(kRowCount);
  switch (simulator.draw_index(4)) {
    case 0:
      builder.delete_partition();
      return get_row_cells(0, kRowCount);
    case 1: {
      const size_t end_row = row + 1 + simulator.draw_index(kRowCount - row);
      builder.delete_range({make_row_key(row), make_row_key(end_row)});
      return get_row_cells(row, end_row);
    }
    case 2:
      builder.begin_row(make_row_key(row));
      builder.delete_row();
      return get_row_cells(row, row + 1);
    default: {
      const size_t attribute = simulator.draw_index(kAttributeCount);
      builder.begin_row(make_row_key(row));
      builder.delete_cell(attribute);
      return CellSet().set(row * kAttributeCount + attribute);
    }
  }
}

Observation decode_observation(std::string_view rows) {
  Observation observation;
  ReadResultReader reader(rows);
  for (ResultRow row; reader.read_row(row);) {
    RecordReader record(row.cells);
    for (Cell cell; record.read_cell(cell);) {
      observation.at(std::stoul(std::string(row.clustering_key)) * kAttributeCount + cell.attribute_id) =
          std::stoul(std::string(cell.value));
    }
  }
  if (!reader.is_ok()) throw Violation("a read returned malformed rows");
  return observation;
}

std::string describe_outcome(std::string_view request_kind, Outcome outcome) {
  constexpr std::array kNames{"success", "fenced", "unavailable", "overloaded", "timeout"};
  return fmt::format("{} {}", request_kind, kNames.at(to_underlying(outcome)));
}

std::string_view describe_read(ReadLevel level) {
  if (level == ReadLevel::kRegional) return "regional read";
  return level == ReadLevel::kStrong ? "strong read" : "local read";
}

}  // namespace

RowWorkload::RowWorkload(Cluster& cluster)
    : cluster_(cluster),
      simulator_(cluster.simulator),
      max_request_gap_(simulator_.draw_duration(milliseconds(10), milliseconds(80))),
      fence_probability_(simulator_.draw_chance(0.3) ? 0.004 : 0) {
  send_next_request();
}

RowWorkload::Target RowWorkload::draw_target() {
  const ShardId shard_id = cluster_.draw_shard();
  uint32_t generation = current_generations_[shard_id];
  if (generation > 0 && simulator_.draw_chance(0.2)) --generation;
  // Hot partitions find stale reads. Cold ones find lost writes, which a later write would hide.
  return {shard_id, generation, simulator_.draw_index(simulator_.draw_chance(0.6) ? 1 : kPartitionCount)};
}

void RowWorkload::send_next_request() {
  simulator_.schedule_event(simulator_.draw_duration({}, max_request_gap_), [this] { send_next_request(); });
  Node& node = cluster_.draw_node();
  if (!is_running_ || !node.is_responsive()) return;
  const Target target = draw_target();
  const auto read_anywhere = [this, target](Node& reader) {
    constexpr std::array kLevels{ReadLevel::kLocal, ReadLevel::kRegional, ReadLevel::kStrong};
    const ReadLevel level = kLevels[simulator_.draw_index(kLevels.size())];
    if (reader.is_responsive()) send_read(reader, target, level, [](Outcome) {});
  };
  if (simulator_.draw_chance(fence_probability_)) return send_fence(node, target);
  if (simulator_.draw_chance(0.4)) return read_anywhere(node);
  send_write(node, target, [this, &node, target, read_anywhere](Outcome) {
    if (simulator_.draw_chance(0.5)) read_anywhere(simulator_.draw_chance(0.5) ? node : cluster_.draw_node());
    Node& home = cluster_.get_node(cluster_.assignments.at(target.shard_id).placement[get_region(node.get_id())]);
    if (&home != &node && home.is_responsive()) {
      send_read(home, target, ReadLevel::kRegional, [](Outcome) {});
    }
  });
}

void RowWorkload::send_write(Node& node, const Target& target, Callback<Outcome> on_done) {
  coordination::NodeDatabase& database = *node.get_boot()->database;
  const std::optional<clock::AssignedVersion> assigned = database.assign_current_version();
  if (!assigned) return on_done(Outcome::kUnavailable);
  const Version version = assigned->version;
  if (version <= acknowledged_version_) {
    throw Violation("P6: version {} was assigned after version {} was acknowledged", version.clock_micros,
                    acknowledged_version_.clock_micros);
  }
  RowHistory& history = get_generation(target).partitions[target.partition];
  MutationBuilder builder(make_store_name(target.generation), std::to_string(target.partition));
  const bool is_delete = simulator_.draw_chance(0.2);
  CellSet cells = is_delete ? add_delete(simulator_, builder) : CellSet();
  while (!is_delete && (cells.none() || simulator_.draw_chance(0.5))) cells.set(simulator_.draw_index(kCellCount));
  const WriteId write_id = history.begin_write(version, cells, is_delete);
  for (size_t cell = 0; cell < kCellCount && !is_delete; ++cell) {
    if (!cells[cell]) continue;
    builder.begin_row(make_row_key(cell / kAttributeCount));
    builder.set_cell(cell % kAttributeCount, std::to_string(write_id));
  }
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, version);
  database.write_mutation(
      *assigned, target.shard_id, std::move(mutation),
      [=, this, &history, node_id = node.get_id(), was_fenced = get_generation(target).is_fenced,
       on_done = std::move(on_done)](const replication::WriteResult& result) mutable {
        const Outcome outcome = result.outcome;
        simulator_.record_event(
            describe_outcome("write", outcome),
            simulator_.is_tracing
                ? fmt::format("node {} shard {} partition {} write {} version {} cells {} delete={}",
                              to_underlying(node_id), to_underlying(target.shard_id), target.partition, write_id,
                              version.clock_micros, cells.to_string(), is_delete)
                : "");
        check_fence(target, was_fenced, outcome);
        history.finish_write(write_id, node_id, outcome);
        if (outcome == Outcome::kSuccess) acknowledged_version_ = std::max(acknowledged_version_, version);
        on_done(outcome);
      });
}

void RowWorkload::send_read(Node& node, const Target& target, ReadLevel level, Callback<Outcome> on_done) {
  RowHistory& history = get_generation(target).partitions[target.partition];
  const ReadRequest request{.store_name = make_store_name(target.generation),
                            .partition_key = std::to_string(target.partition)};
  node.get_boot()->database->read_rows(
      target.shard_id, level, encode_read_request(request),
      [=, this, &history, node_id = node.get_id(), was_fenced = get_generation(target).is_fenced,
       required = history.get_required_versions(node.get_id(), level),
       on_done = std::move(on_done)](const replication::ReadResult& result) mutable {
        simulator_.record_event(describe_outcome(describe_read(level), result.outcome),
                                simulator_.is_tracing
                                    ? fmt::format("node {} shard {} partition {}", to_underlying(node_id),
                                                  to_underlying(target.shard_id), target.partition)
                                    : "");
        check_fence(target, was_fenced && level == ReadLevel::kStrong, result.outcome);
        if (result.outcome == Outcome::kSuccess) {
          history.check_read(node_id, required, decode_observation(result.rows));
        }
        on_done(result.outcome);
      });
}

void RowWorkload::send_fence(Node& node, const Target& target) {
  get_generation(target).is_fence_sent = true;
  uint32_t& current_generation = current_generations_[target.shard_id];
  current_generation = std::max(current_generation, target.generation + 1);
  node.get_boot()->host->write_mutation(target.shard_id, {make_fence_mutation(make_store_name(target.generation))},
                                        [this, target](const replication::WriteResult& result) {
                                          simulator_.record_event(describe_outcome("fence", result.outcome));
                                          get_generation(target).is_fenced |= result.outcome == Outcome::kSuccess;
                                        });
}

void RowWorkload::check_fence(const Target& target, bool must_be_fenced, Outcome outcome) {
  if (outcome == Outcome::kFenced && !get_generation(target).is_fence_sent) {
    throw Violation("generation {} was reported as fenced without a fence", target.generation);
  }
  if (outcome == Outcome::kSuccess && must_be_fenced) {
    throw Violation("P3: a request to generation {} succeeded after its fence was acknowledged", target.generation);
  }
}

void RowWorkload::check_final_state() {
  size_t open_request_count = 0;
  const auto expect_success = [&open_request_count](std::string_view request_kind) {
    ++open_request_count;
    return [&open_request_count, request_kind](Outcome outcome) {
      if (outcome != Outcome::kSuccess) throw Violation("after healing: {}", describe_outcome(request_kind, outcome));
      --open_request_count;
    };
  };
  const auto wait_for_answers = [&] {
    if (!simulator_.run_until([&] { return open_request_count == 0; }, std::chrono::seconds(10))) {
      throw Violation("{} requests were never answered", open_request_count);
    }
  };
  // A change of the cluster record during wait_for_answers replaces cluster_.assignments and invalidates its iterators.
  const auto assignments = cluster_.assignments;
  for (const auto& [shard_id, assignment] : assignments) {
    for (const auto& node : cluster_.nodes) {
      for (size_t partition = 0; partition < kPartitionCount; ++partition) {
        send_read(*node, {shard_id, current_generations_[shard_id], partition}, ReadLevel::kStrong,
                  expect_success("read"));
      }
    }
    wait_for_answers();
    for (const auto& node : cluster_.nodes) {
      send_write(*node, {shard_id, current_generations_[shard_id], 0}, expect_success("write"));
    }
    wait_for_answers();
  }
}

}  // namespace tidemark::simulation
