#include "simulation/cql/order_search.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace tidemark::simulation::application {
namespace {

constexpr size_t kFirstStepLimit = 32;
constexpr size_t kMaxStepCount = 100'000;

using WriteSet = uint64_t;  // Bit i stands for writes_[i].

constexpr WriteSet select_write(size_t index) { return WriteSet{1} << index; }

struct View {
  PartitionState state;
  WriteSet seen_writes = 0;  // Those that every derivation of `state` includes.
};

void add_view(std::vector<View>& views, View view) {
  const auto equal_view = std::ranges::find(views, view.state, &View::state);
  if (equal_view == views.end()) return views.push_back(std::move(view));
  equal_view->seen_writes &= view.seen_writes;
}

// Returns the fields that the resolved `edits` leave empty.
FieldSet find_deleted_fields(const Edits& edits) {
  FieldSet fields = 0;
  for (const Edit& edit : edits) {
    const bool is_deletion = edit.kind != Edit::Kind::kSetPosition && edit.value == kNull;
    fields = is_deletion ? fields | edit.get_written_fields() : fields & ~edit.get_written_fields();
  }
  return fields;
}

// A depth-first search that appends one write at a time, and checks each read once all writes that it can have seen are
// in the order.
class OrderSearch {
 public:
  OrderSearch(const std::vector<Operation>& operations, const Promises& promises) : promises_(promises) {
    for (const Operation& operation : operations) {
      if (operation.outcome == Outcome::kRefused) continue;
      if (operation.kind != Operation::Kind::kRead) {
        writes_.push_back(&operation);
        has_reading_write_ |= operation.read_fields != 0;
      } else if (operation.outcome == Outcome::kSuccess) {
        reads_.push_back(&operation);
        has_reading_write_ |= operation.is_refutation;
      }
    }
    TIDEMARK_CHECK(writes_.size() < 64, "write_count={}", writes_.size());
    // The order of the timestamps usually explains everything, so it is tried first.
    std::ranges::stable_sort(writes_, {}, [](const Operation* write) {
      return write->explicit_time.value_or(write->call->start_time + write->call->clock_error);
    });
    std::ranges::stable_sort(reads_, {}, [](const Operation* read) { return read->call->end_time; });
    for (const Operation* write : writes_) {
      const WriteSet predecessors = select_writes(
          [&](const Operation& other) { return &other != write && promises_.must_precede(other, *write); });
      const WriteSet ordered_by_value =
          select_writes([write](const Operation& other) { return Promises::are_ordered_by_value(other, *write); });
      predecessors_.push_back(predecessors & ~ordered_by_value);
      lower_writes_.push_back(predecessors & ordered_by_value);
    }
    removals_ = select_writes(std::mem_fn(&Operation::removes_table_data));
    for (const Operation* read : reads_) {
      started_writes_.push_back(
          select_writes([read](const Operation& write) { return write.call->start_time <= read->call->end_time; }));
    }
    returned_writes_.resize(reads_.size());
  }

  Verdict find_verdict() {
    // list_effects makes this choice for a plain write.
    const WriteSet uncertain_writes = select_writes([](const Operation& write) {
      return write.outcome == Outcome::kUnknown && write.kind != Operation::Kind::kPlainWrite;
    });
    size_t total_step_count = 0;
    // A wrong choice takes long to rule out, so all choices get a few steps before any gets many.
    for (max_step_count_ = kFirstStepLimit;; max_step_count_ *= 8) {
      bool is_exhaustive = true;
      WriteSet omitted_writes = 0;
      do {
        omitted_writes = (omitted_writes - 1) & uncertain_writes;
        step_count_ = 0;
        if (extend_order(omitted_writes, 0)) return Verdict::kExplained;
        is_exhaustive &= step_count_ < max_step_count_;
        if ((total_step_count += step_count_) > kMaxStepCount) return Verdict::kUndecided;
      } while (omitted_writes != 0);
      if (is_exhaustive) return Verdict::kUnexplained;
    }
  }

 private:
  struct OrderedWrite {
    size_t index = 0;
    Edits edits;
  };

  template <typename Predicate>
  WriteSet select_writes(Predicate predicate) const {
    WriteSet selected = 0;
    for (size_t index = 0; index < writes_.size(); ++index) {
      if (predicate(*writes_[index])) selected |= select_write(index);
    }
    return selected;
  }

  // A write may precede one of its lower_writes_ only if a removal separates the two.
  [[nodiscard]] bool may_append_write(size_t index, WriteSet decided_writes) const {
    if ((predecessors_[index] & ~decided_writes) != 0) return false;
    WriteSet awaited_writes = lower_writes_[index] & ~decided_writes;
    for (WriteSet later_removals = removals_ & ~decided_writes; later_removals != 0;
         later_removals &= later_removals - 1)
      awaited_writes &= predecessors_[std::countr_zero(later_removals)];
    if (awaited_writes != 0) return false;
    for (auto earlier = order_.rbegin(); earlier != order_.rend(); ++earlier) {
      if ((removals_ & select_write(earlier->index)) != 0) break;
      if ((lower_writes_[earlier->index] & select_write(index)) != 0) return false;
    }
    return true;
  }

  // `decided_writes` are in order_ or have no effect. The reads before `read_count` are explained.
  bool extend_order(WriteSet decided_writes, size_t read_count) {
    ++step_count_;
    for (; read_count < reads_.size() && (started_writes_[read_count] & ~decided_writes) == 0; ++read_count) {
      if (!explain_read(read_count)) return false;
    }
    if (decided_writes == select_write(writes_.size()) - 1) return true;
    for (size_t index = 0; index < writes_.size() && step_count_ < max_step_count_; ++index) {
      if ((decided_writes & select_write(index)) != 0 || !may_append_write(index, decided_writes)) continue;
      for (Edits& edits : list_effects(*writes_[index], read_count)) {
        order_.push_back({index, std::move(edits)});
        if (extend_order(decided_writes | select_write(index), read_count)) return true;
        order_.pop_back();
      }
    }
    return false;
  }

  // A prepend shifts the indexes of an edit that follows it, but is undone only if the edit addresses its element.
  static bool spares_prepended_elements(const Operation& write, const Edits& resolved, const Operation& other,
                                        const Edits& other_resolved) {
    for (const Edit& edit : write.edits) {
      for (const Edit& other_edit : other.edits) {
        const bool is_shifted = edit.kind == Edit::Kind::kSetIndex && other_edit.kind == Edit::Kind::kPrepend;
        if (!is_shifted && !edit.commutes_with(other_edit)) return false;
      }
    }
    const auto is_same_element = [](const Edit& left, const Edit& right) {
      return left.kind == Edit::Kind::kSetPosition && left.kind == right.kind && left.row == right.row &&
             left.index == right.index;
    };
    return std::ranges::find_first_of(resolved, other_resolved, is_same_element) == resolved.end();
  }

  // `resolved` is empty, or holds the resolved edits of `write`.
  [[nodiscard]] bool undoes_later_write(const Operation& write, const Edits& resolved) const {
    FieldSet remaining_fields = write.get_written_fields();
    FieldSet deleted_fields = 0;  // By conditional writes alone, which do not replace an equal deletion.
    for (auto earlier = order_.rbegin(); earlier != order_.rend(); ++earlier) {
      const Operation& other = *writes_[earlier->index];
      const FieldSet other_deletions = find_deleted_fields(earlier->edits);
      if (((other.get_written_fields() & remaining_fields) | (other_deletions & deleted_fields)) != 0 &&
          Promises::must_not_undo(write, other) && !spares_prepended_elements(write, resolved, other, earlier->edits)) {
        return true;
      }
      const FieldSet repeated_fields =
          other.kind == Operation::Kind::kConditionalWrite ? other_deletions & (remaining_fields | deleted_fields) : 0;
      for (const Edit& edit : earlier->edits) deleted_fields &= ~edit.get_written_fields();
      deleted_fields |= repeated_fields;
      for (const Edit& edit : earlier->edits) {
        if (edit.kind == Edit::Kind::kIncrement) continue;
        if (edit.kind != Edit::Kind::kSetPosition || edit.value == kNull)
          remaining_fields &= ~edit.get_written_fields();
      }
    }
    return false;
  }

  // The possible effects of `write` at the end of order_. There is none if its answer rules that position out.
  [[nodiscard]] std::vector<Edits> list_effects(const Operation& write, size_t read_count) const {
    std::vector<Edits> effects;
    if (undoes_later_write(write, {})) return effects;
    const bool is_uncertain = write.outcome == Outcome::kUnknown && !write.is_committed;
    const bool may_lack_effect = write.may_be_discarded || is_uncertain;
    for (const View& view : write.read_fields == 0 ? std::vector<View>(1) : list_views(write, read_count)) {
      if (write.is_view_valid && !write.is_view_valid(view.state)) continue;
      std::optional<Edits> edits = resolve_edits(write.edits, order_.size(), view.state);
      if (edits && std::ranges::count(effects, *edits) == 0 && !undoes_later_write(write, *edits))
        effects.push_back(*std::move(edits));
    }
    // Only the writes that read have to see such a write.
    if (write.kind == Operation::Kind::kPlainWrite && may_lack_effect &&
        (write.read_fields != 0 || (promises_.has_barriers && has_reading_write_ && is_uncertain))) {
      effects.emplace_back();
    }
    return effects;
  }

  bool explain_read(size_t read_index) {
    const Operation& read = *reads_[read_index];
    bool is_explained = false;
    returned_writes_[read_index] = ~WriteSet{0};
    for (const View& view : list_views(read, read_index)) {
      if (!read.is_view_valid(view.state)) continue;
      is_explained = true;
      returned_writes_[read_index] &= view.seen_writes;
    }
    return is_explained;
  }

  // The writes that `observer` must see because one of the first `read_count` reads has returned them.
  [[nodiscard]] WriteSet find_returned_writes(const Operation& observer, size_t read_count) const {
    WriteSet returned = 0;
    for (size_t index = 0; index < read_count; ++index) {
      const Operation& earlier = *reads_[index];
      if (observer.kind == Operation::Kind::kRead ? Promises::must_follow_read(observer, earlier)
                                                  : earlier.call->end_time <= observer.call->start_time) {
        returned |= returned_writes_[index];
      }
    }
    return returned;
  }

  // A refutation has a version, so it sees the tested changes of the writes below one that preceded it.
  [[nodiscard]] WriteSet find_lower_writes(const Operation& refutation) const {
    WriteSet lower = 0;
    WriteSet tested = 0;
    for (const OrderedWrite& ordered : order_) {
      const Operation& write = *writes_[ordered.index];
      if (write.outcome == Outcome::kSuccess && write.call->end_time <= refutation.call->start_time) lower = tested;
      if ((write.get_written_fields() & refutation.read_fields) != 0 && !write.may_be_superseded &&
          !write.removes_table_data()) {
        tested |= select_write(ordered.index);
      }
    }
    return lower;
  }

  [[nodiscard]] std::vector<View> list_views(const Operation& observer, size_t read_count) const {
    const WriteSet returned = find_returned_writes(observer, read_count) |
                              (observer.is_refutation && promises_.has_barriers ? find_lower_writes(observer) : 0);
    const bool is_read = observer.kind == Operation::Kind::kRead;
    FieldSet later_fields = 0;  // Of the writes so far that win over all that the observer returned.
    std::vector<View> views(1);
    for (const auto& [index, edits] : order_) {
      const Operation& write = *writes_[index];
      if (is_read && Promises::must_win_over_read(write, observer)) later_fields |= write.get_written_fields();
      const bool may_be_seen = promises_.may_see(observer, write) && (write.get_written_fields() & later_fields) == 0;
      const bool may_be_missed = (returned & select_write(index)) == 0 && !promises_.must_see(observer, write);
      std::vector<View> next_views;
      for (const View& view : views) {
        if (may_be_missed) add_view(next_views, view);
        for (const bool is_expired : {false, true}) {
          if (!may_be_seen) break;
          if (!(is_expired ? promises_.may_be_expired(write, observer) : promises_.may_be_live(write, observer)))
            continue;
          View next_view{view.state, view.seen_writes | select_write(index)};
          apply_edits(edits, is_expired, next_view.state);
          add_view(next_views, std::move(next_view));
        }
      }
      views = std::move(next_views);
    }
    return views;
  }

  const Promises& promises_;
  std::vector<const Operation*> writes_;
  std::vector<WriteSet> predecessors_;     // By write.
  std::vector<WriteSet> lower_writes_;     // By write: the predecessors by an explicit timestamp.
  std::vector<const Operation*> reads_;    // By end time.
  std::vector<WriteSet> started_writes_;   // By read: those that started before its end.
  std::vector<WriteSet> returned_writes_;  // By read: those that every explanation of it includes.
  std::vector<OrderedWrite> order_;
  WriteSet removals_ = 0;  // TRUNCATE and DROP.
  bool has_reading_write_ = false;
  size_t step_count_ = 0;
  size_t max_step_count_ = 0;
};

}  // namespace

Verdict search_order(const std::vector<Operation>& operations, const Promises& promises) {
  return OrderSearch(operations, promises).find_verdict();
}

}  // namespace tidemark::simulation::application
