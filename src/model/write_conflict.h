#pragma once

#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "model/cell_position.h"
#include "model/record.h"
#include "model/row_key.h"
#include "model/version.h"

namespace tidemark {

// The stored writes that have higher versions than a mutation.
struct LaterWrites {
  std::set<Version> overriding_versions;  // Of those that override a different change.
  Version latest_list_addition;           // To a list that the mutation adds to.
  // Of the plain writes whose versions the mutation would replace, even with an equal change.
  ClockMicros max_overwritten_micros = 0;
};

// Decides from the stored records of a partition whether a mutation would give the same data with any higher version up
// to a limit. A live cell in place of a list stands for the indexes of its elements, which removals and prepends
// change.
class ConflictDetector {
 public:
  // Whether the write with a version was sent after the mutation, so that no attempt of it was acknowledged earlier.
  using SendOrder = std::function<bool(const Version&)>;

  // `mutation` is well-formed and stamped. Of the writes with higher versions, a **successor** was not visible when the
  // mutation started: it is above `max_micros`, or `is_sent_later` holds. Any other is a **concurrent write**, and so
  // is every conditional write, whose condition has not seen the mutation.
  ConflictDetector(std::string_view mutation, ClockMicros max_micros, SendOrder is_sent_later = nullptr);

  // For a conditional write, which is stored with a later version than that of `mutation`. Every higher version is a
  // concurrent write, and the order of list elements does not count.
  explicit ConflictDetector(std::string_view mutation) : ConflictDetector(mutation, 0) { is_conditional_ = true; }

  ConflictDetector(const ConflictDetector&) = delete;
  ConflictDetector& operator=(const ConflictDetector&) = delete;

  // Makes each write with the mutation's timestamp count like one with a higher version, unless `has_same_connection`
  // holds for it, or the mutation is a delete that outranks it. The counters of different connections do not show which
  // of two such calls was sent first.
  void count_tied_writes(SendOrder has_same_connection) { has_same_connection_ = std::move(has_same_connection); }

  // Ignores the higher writes for which `is_ordered` holds, because their connection orders them with the mutation.
  void ignore_ordered_writes(SendOrder is_ordered) { is_ordered_ = std::move(is_ordered); }

  // For a conditional write: makes an addition to the same list a concurrent write if it is not above `max_micros`.
  void count_list_additions(ClockMicros max_micros) { max_addition_micros_ = max_micros; }

  // The rows that the mutation writes or deletes, ordered by their starts. They may overlap.
  [[nodiscard]] std::vector<ClusteringRange> list_row_ranges() const;

  // The stored cells of a record that can conflict with the mutation, ascending and disjoint.
  [[nodiscard]] std::vector<CellRange> list_cell_ranges(RecordKind kind, std::string_view clustering_key) const;

  // Takes a record of the mutation's partition, or a piece of one. A malformed record counts as a concurrent write.
  void add_stored_record(RecordKind kind, std::string_view clustering_key, std::string_view record);

  // Whether a concurrent write overrides a different change of the mutation. Further records cannot reset this.
  [[nodiscard]] bool has_concurrent_write() const { return has_concurrent_write_; }

  // Also true if successors override only a part of the mutation. They may hide a concurrent write, which a replica
  // that lacks them would show beside the other part. Only this finds the removal of an assigned list element.
  [[nodiscard]] bool has_conflict() const;

  // Whether one successor overrides all that remains of the mutation, so that it has taken effect just before it,
  // without being logged. Between two successors, a reader would have had to see a part of the mutation.
  [[nodiscard]] bool is_overwritten() const;

  // Whether that holds, and a replica may lack the successor.
  [[nodiscard]] bool is_superseded() const { return may_hide_concurrent_write_ && is_overwritten(); }

  // Whether a higher version may hide a concurrent write, which a replica that lacks the former would still show.
  [[nodiscard]] bool has_higher_version() const { return has_higher_version_; }

  // Whether the mutation may replace the version of a write that counts because of count_tied_writes.
  [[nodiscard]] bool overwrites_tied_write() const { return overwrites_tied_write_; }

  // Whether a deletion or assignment with an explicit timestamp covers a cell of the mutation, and its request may have
  // a version of at least `min_request_micros`. That version is at most kMaxBackdating above the timestamp, except in a
  // backfill store.
  [[nodiscard]] bool has_backdated_deletion(ClockMicros min_request_micros) const;

  // Requires the constructor for a conditional write.
  [[nodiscard]] const LaterWrites& get_later_writes() const { return later_writes_; }

 private:
  static constexpr ClockMicros kNeverMicros = std::numeric_limits<ClockMicros>::max();

  struct WrittenCell : Cell {
    ClockMicros cover_micros = kNeverMicros;  // Of the first higher version.
    // Of an assigned element: the tombstone of a tied or concurrent assignment of its collection. That differs from the
    // mutation unless the element is stored above it, as by an equal assignment.
    Version assignment_version;
    Version element_version;  // The highest stored one.
  };
  struct ElementMove {
    Version tombstone_version;  // At the assigned key.
    Version value_version;      // At the updated key.
  };
  struct WrittenRow {
    std::string record;
    std::vector<WrittenCell> cells;        // Of `record`.
    std::set<AttributeId> extended_lists;  // To which the mutation appends or prepends.
    // By attribute id and assigned key. An update that moves an element shifts no index.
    std::map<std::pair<AttributeId, std::string>, ElementMove> element_moves;
    bool is_deleted = false;
    ClockMicros cover_micros = kNeverMicros;  // Of the first higher tombstone.
  };

  [[nodiscard]] bool is_ignored(const Version& version) const { return is_ordered_ && is_ordered_(version); }
  // Whether the write with `version` is above the mutation, or counts as such because of count_tied_writes.
  [[nodiscard]] bool may_follow_mutation(const Version& version) const;
  [[nodiscard]] bool deletes_range_of(std::string_view clustering_key) const;
  void add_stored_tombstones(std::string_view record);
  void add_stored_range(std::string_view start, std::string_view end, const Version& version);
  void add_stored_row(WrittenRow& row, bool is_in_deleted_range, std::string_view record);
  void add_stored_cell(WrittenRow& row, const Cell& stored);
  // Takes a cell with an explicit timestamp, whose request may have a higher version than the mutation.
  void add_backdated_cell(WrittenRow& row, const Cell& stored);
  void check_backdated_deletion(const Version& version);
  // Takes the version of a request that has added to one of the extended_lists.
  void check_addition_order(const Version& version);
  // Takes a later element of a list whose indexes the mutation uses.
  void check_index_shift(WrittenRow& row, const Cell& stored);
  void cover_row(WrittenRow& row, const Version& version);
  // Records that the write with `version` overrides a different change of the mutation.
  void record_override(const Version& version);
  // Records that the mutation would hide `version` from later searches, if it were stored above that.
  void record_overwrite(const Version& version);
  [[nodiscard]] bool is_successor(const Version& version) const;

  Version version_;
  ClockMicros max_micros_;
  SendOrder is_sent_later_;
  SendOrder has_same_connection_;
  SendOrder is_ordered_;
  ClockMicros max_addition_micros_ = 0;
  bool is_conditional_ = false;
  bool is_backfill_store_ = false;
  bool deletes_partition_ = false;
  bool changes_one_cell_ = false;
  std::vector<ClusteringRange> deleted_ranges_;
  WrittenRow static_row_;
  std::map<std::string, WrittenRow, std::less<>> rows_;

  bool has_higher_version_ = false;
  bool has_concurrent_write_ = false;
  bool may_hide_concurrent_write_ = false;
  bool overwrites_tied_write_ = false;
  std::optional<ClockMicros> max_backdated_deletion_micros_;
  ClockMicros partition_cover_micros_ = kNeverMicros;
  ClockMicros first_override_micros_ = kNeverMicros;
  ClockMicros first_edit_micros_ =
      kNeverMicros;  // Of an update by index, which has read the list without the mutation.
  LaterWrites later_writes_;
};

}  // namespace tidemark
