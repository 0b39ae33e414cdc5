#pragma once

#include "simulation/cql/features.h"
#include "simulation/cql/history.h"
#include "simulation/simulator.h"

namespace tidemark::simulation::application {

// Draws the writes to a few partitions, each with its meaning in the model. A new kind of write joins here.
class WriteGenerator {
 public:
  // `last_value` is the run's counter of written values.
  WriteGenerator(Simulator& simulator, const Features& features, std::vector<const Partition*> partitions,
                 int& last_value);

  // Both fill `record`. Statements name their tables with the keyspace.
  void generate_initial_rows(Record& record, const Partition& partition);
  void generate_write(Record& record, Duration client_clock_error);

 private:
  struct Write {
    Statement statement;  // With "{using}" and "{condition}" where those clauses belong.
    Edits edits;
  };
  struct Condition {
    Statement clause;
    FieldSet read_fields = 0;
    std::function<bool(const RowState&)> is_met;
  };

  [[nodiscard]] bool has_counters() const { return partitions_.front()->table.has_counters; }
  [[nodiscard]] double draw_probability(Feature feature) const;
  // A recent state of the row, had all writes succeeded in the order of their generation.
  [[nodiscard]] RowState guess_row(const Partition& partition, int row);

  Write draw_insert(const Partition& partition, int row);
  Write draw_increment(const Partition& partition, int row);
  Write draw_scalar_write(const Partition& partition, int row);
  Write draw_list_write(const Partition& partition, int row);
  Write draw_range_deletion(const Partition& partition);
  Condition draw_condition(const Partition& partition, int row, bool is_insert);

  // Appends a statement to the request, and its effect to the last part.
  void add_statement(Record& record, Write write, bool is_conditional);
  void add_part(Record& record, const Partition& partition, int statement_count, bool is_conditional);
  [[nodiscard]] Duration draw_explicit_time(const Table& table) const;
  void pad_batch(Record& record);
  void finish_record(Record& record);

  Simulator& simulator_;
  const Features& features_;
  const std::vector<const Partition*> partitions_;
  int& last_value_;
  // Each generator has its own focus, which makes conflicts of one kind common.
  const int row_count_;
  const double list_probability_ = draw_probability(Feature::kLists);
  const double condition_probability_ = draw_probability(Feature::kConditions);
  const double batch_probability_ = draw_probability(Feature::kBatches);
  const double ttl_probability_ = draw_probability(Feature::kTtls);
  const double static_probability_ = draw_probability(Feature::kStaticColumns);
  const double timestamp_probability_ = draw_probability(Feature::kExplicitTimestamps);
  Duration client_clock_error_{};    // Of the current write.
  int conditional_element_ = kNull;  // With kDelayedConditions, the last that a conditional write adds.
  std::map<const Partition*, std::vector<PartitionState>> guesses_;
};

}  // namespace tidemark::simulation::application
