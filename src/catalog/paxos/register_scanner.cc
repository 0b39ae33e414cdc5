#include "catalog/paxos/register_scanner.h"

#include <algorithm>
#include <array>

#include "base/concurrent_steps.h"
#include "base/status_macros.h"
#include "catalog/descriptor_records.h"
#include "catalog/paxos/register_rows.h"
#include "model/resume_position.h"

namespace tidemark::catalog {
namespace {

using storage::KeyRange;

// A step reads one page of each store.
constexpr size_t kMaxStepCount = 24;
// A shorter run of retired registers than this fraction of a page is not worth a range.
constexpr uint32_t kMaxRangesPerPage = 256;

// Returns the first order key after `cursor`.
absl::StatusOr<std::string> get_resume_key(ShardId shard_id, const std::string& cursor) {
  if (cursor.empty()) return storage::make_store_prefix(shard_id, kDescriptorStore);
  const std::optional<ResumePosition> position = decode_resume_position(cursor);
  if (!position) return absl::InvalidArgumentError("a catalog scan has a malformed cursor");
  const std::string key =
      make_order_key(shard_id, {std::string(position->partition_key), std::string(position->clustering_key)});
  return position->kind == RecordKind::kRow ? storage::get_next_key(key) : key;
}

std::string make_cursor_after(const RegisterKey& key) {
  return encode_resume_position({.partition_key = key.partition, .clustering_key = key.name});
}

// Returns a cursor shortly before `order_key`, whose name is not empty.
std::string make_cursor_before(const std::string& order_key) {
  const storage::RecordKey parsed = storage::parse_record_key(order_key).value();
  std::string name(parsed.clustering_key.substr(0, parsed.clustering_key.size() - 1));
  if (const char last = parsed.clustering_key.back(); last != '\0') name.append({static_cast<char>(last - 1), '\xff'});
  return make_cursor_after({std::string(parsed.partition_key), std::move(name)});
}

}  // namespace

class RegisterScanner::Scan : public std::enable_shared_from_this<Scan> {
 public:
  Scan(RegisterScanner& scanner, replication::LocalReplica& replica, RegisterScan scan, Visitor visit_register,
       size_t max_step_count, CursorCallback on_done)
      : scanner_(scanner),
        replica_(replica),
        scan_(std::move(scan)),
        visit_register_(std::move(visit_register)),
        remaining_step_count_(max_step_count),
        on_done_(std::move(on_done)) {}

  void start_step() {
    ranges_ = scanner_.ranges_;
    absl::StatusOr<std::string> start_key = get_resume_key(shard_id_, scan_.cursor);
    if (!start_key.ok()) return on_done_(start_key.status());
    start_key_ = *std::move(start_key);
    ReadRequest request = scan_.partition ? plan_partition_read() : plan_shard_read();
    if (request.ranges.empty()) return on_done_("");
    if (ranges_) watch_ = ranges_->begin_read(shard_id_);
    const auto read_store = [self = shared_from_this(), request](size_t index, StatusCallback on_read) {
      ReadRequest store_request = request;
      if (index == 1) store_request.store_name = kAcceptorStore;
      self->replica_.read_local(encode_read_request(store_request),
                                [self, index, on_read = std::move(on_read)](absl::StatusOr<std::string> rows) mutable {
                                  self->results_.at(index) = std::move(rows);
                                  on_read(absl::OkStatus());
                                });
    };
    const size_t store_count = scan_.partition ? 2 : 1;
    run_steps(store_count, store_count, read_store,
              [self = shared_from_this()](const absl::Status& /*status*/) { self->finish_step(); });
  }

 private:
  using Registers = std::map<std::string, ScannedRegister>;  // By order key.

  [[nodiscard]] std::vector<KeyRange> list_ranges_until(const std::string& end_key) const {
    return ranges_ ? ranges_->get_ranges(scan_).intersect_range({start_key_, end_key}) : std::vector<KeyRange>();
  }

  [[nodiscard]] ReadRequest make_request() const {
    ReadRequest request = make_scan_read(kDescriptorStore, scan_);
    request.row_limit = page_row_count_;
    return request;
  }

  // Selects the names between the retired ranges.
  ReadRequest plan_partition_read() {
    const std::string prefix = make_order_key(shard_id_, {*scan_.partition, ""});
    const std::string end_key = scan_.names.end.empty() ? get_prefix_end(prefix) : prefix + scan_.names.end;
    start_key_ = std::max(start_key_, prefix + scan_.names.start);
    ReadRequest request = make_request();
    request.ranges.clear();
    std::string gap_start = start_key_;
    for (KeyRange& range : list_ranges_until(end_key)) {
      if (request.ranges.size() == page_row_count_) break;
      if (gap_start < range.start)
        request.ranges.push_back({gap_start.substr(prefix.size()), range.start.substr(prefix.size())});
      gap_start = std::move(range.end);
    }
    if (gap_start < end_key) request.ranges.push_back({gap_start.substr(prefix.size()), scan_.names.end});
    return request;
  }

  // A read of all partitions can only skip the range at its start, so it is short if another one follows.
  ReadRequest plan_shard_read() {
    const std::vector<KeyRange> ranges = list_ranges_until(storage::get_shard_range(shard_id_).end);
    const bool starts_in_range = !ranges.empty() && ranges.front().start == start_key_;
    if (starts_in_range) {
      std::string cursor = make_cursor_before(ranges.front().end);
      if (std::string key = get_resume_key(shard_id_, cursor).value(); key > start_key_) {
        scan_.cursor = std::move(cursor);
        start_key_ = std::move(key);
      }
    }
    ReadRequest request = make_request();
    if (ranges.size() > (starts_in_range ? 1 : 0)) request.row_limit = 4 * min_run_length_;
    return request;
  }

  // Returns the registers up to the end of the shorter page, and moves the cursor there.
  absl::StatusOr<Registers> merge_results() {
    TIDEMARK_ASSIGN_OR_RETURN(RegisterPage published, decode_register_page(results_[0]));
    TIDEMARK_ASSIGN_OR_RETURN(AcceptorPage accepted,
                              scan_.partition ? decode_acceptor_page(results_[1]) : AcceptorPage());
    Registers registers;
    for (RegisterRow& row : published.rows) {
      std::string key = make_order_key(shard_id_, row.key);
      registers.emplace_hint(registers.end(), std::move(key), ScannedRegister{std::move(row)});
    }
    for (AcceptorRow& row : accepted.rows) {
      ScannedRegister& scanned = registers[make_order_key(shard_id_, row.key)];
      scanned.row.key = std::move(row.key);
      scanned.promised_revision = get_ballot_revision(row.promised_ballot);
    }
    scan_.cursor.clear();
    std::string end_key;
    for (std::string* cursor : {&published.next_cursor, &accepted.next_cursor}) {
      if (cursor->empty()) continue;
      TIDEMARK_ASSIGN_OR_RETURN(std::string key, get_resume_key(shard_id_, *cursor));
      if (!end_key.empty() && end_key <= key) continue;
      registers.erase(registers.lower_bound(key), registers.end());
      end_key = std::move(key);
      scan_.cursor = std::move(*cursor);
    }
    return registers;
  }

  // A listing invalidates the cached descriptors of the dropped objects that it meets, so those count until they
  // expire.
  [[nodiscard]] bool is_retired(const ScannedRegister& scanned, ClockMicros now_micros) const {
    const std::optional<ClockMicros> drop_micros = find_drop_time(scanned.row.key, scanned.row.record);
    const ClockMicros staleness_micros = scanner_.environment_.options.max_staleness / std::chrono::microseconds(1);
    return drop_micros && scanned.promised_revision <= scanned.row.record.revision() &&
           (*drop_micros == 0 || *drop_micros + staleness_micros < now_micros);
  }

  // Visits the registers that are not retired, and returns the ranges between them.
  std::vector<KeyRange> visit_registers(Registers& registers) {
    const ClockMicros now_micros = scanner_.environment_.read_clock().value_or(0);
    std::vector<KeyRange> found_ranges;
    KeyRange run{start_key_, start_key_};
    size_t run_length = 0;
    const auto finish_run = [&] {
      if (run_length >= min_run_length_ || (ranges_ && ranges_->get_ranges(scan_).overlaps_range(run)))
        found_ranges.push_back(run);
      run_length = 0;
    };
    for (auto& [key, scanned] : registers) {
      if (is_retired(scanned, now_micros)) {
        ++run_length;
        ++retired_count_;
        run.end = storage::get_next_key(key);
        continue;
      }
      run.end = key;
      finish_run();
      run.start = storage::get_next_key(key);
      const RegisterKey register_key = scanned.row.key;
      if (visit_register_(std::move(scanned))) continue;
      scan_.cursor = make_cursor_after(register_key);
      is_page_full_ = true;
      break;
    }
    finish_run();
    return found_ranges;
  }

  void finish_step() {
    absl::StatusOr<Registers> registers = merge_results();
    std::vector<KeyRange> found_ranges;
    if (registers.ok()) found_ranges = visit_registers(*registers);
    if (ranges_) ranges_->finish_read(watch_, scan_, std::move(found_ranges));
    if (!registers.ok()) return on_done_(registers.status());
    if (!scanner_.ranges_ && scanner_.environment_.observe_store && 2 * retired_count_ > page_row_count_) {
      scanner_.ranges_ = std::make_shared<RetiredRanges>();
      scanner_.environment_.observe_store(scanner_.ranges_);
    }
    if (scan_.cursor.empty() || is_page_full_) return on_done_(scan_.cursor);
    if (--remaining_step_count_ > 0)
      return scanner_.environment_.scheduler.defer_task([self = shared_from_this()] { self->start_step(); });
    if (retired_count_ > page_row_count_) scanner_.finish_in_background(replica_, scan_);
    on_done_(scan_.cursor);
  }

  RegisterScanner& scanner_;
  replication::LocalReplica& replica_;
  const ShardId shard_id_ = replica_.get_shard_id();
  const uint32_t page_row_count_ = scanner_.environment_.options.scan_row_limit;
  const uint32_t min_run_length_ = page_row_count_ / kMaxRangesPerPage + 1;
  RegisterScan scan_;
  Visitor visit_register_;
  size_t remaining_step_count_;
  CursorCallback on_done_;
  size_t retired_count_ = 0;
  bool is_page_full_ = false;

  // Of the current step.
  std::shared_ptr<RetiredRanges> ranges_;
  RetiredRanges::WatchHandle watch_;
  std::string start_key_;
  std::array<absl::StatusOr<std::string>, 2> results_;  // Of the descriptor store and of the acceptor store.
};

void RegisterScanner::scan_registers(replication::LocalReplica& replica, RegisterScan scan, Visitor visit_register,
                                     CursorCallback on_done) {
  std::make_shared<Scan>(*this, replica, std::move(scan), std::move(visit_register), kMaxStepCount, std::move(on_done))
      ->start_step();
}

void RegisterScanner::finish_in_background(replication::LocalReplica& replica, RegisterScan scan) {
  if (!ranges_ || std::exchange(has_background_scan_, true)) return;
  std::make_shared<Scan>(
      *this, replica, std::move(scan), [](const ScannedRegister& /*scanned*/) { return true; }, SIZE_MAX,
      [this](const absl::StatusOr<std::string>& /*cursor*/) { has_background_scan_ = false; })
      ->start_step();
}

void RegisterScanner::list_registers(replication::LocalReplica& replica, const RegisterScan& scan,
                                     PageCallback on_done) {
  if (!environment_.format_gate.is_active(format::kFormat6)) {
    return replica.read_local(make_scan_request(kDescriptorStore, scan),
                              [on_done = std::move(on_done)](const absl::StatusOr<std::string>& rows) mutable {
                                on_done(decode_register_page(rows));
                              });
  }
  const auto page = std::make_shared<RegisterPage>();
  auto append_row = [page, scan, size_bytes = size_t{0}](ScannedRegister scanned) mutable {
    const RegisterRow& row = scanned.row;
    if (row.record.revision() == 0) return true;
    size_bytes += row.key.partition.size() + row.key.name.size() + row.record.ByteSizeLong();
    page->rows.push_back(std::move(scanned.row));
    return page->rows.size() < scan.row_limit && size_bytes <= scan.page_bytes;
  };
  scan_registers(replica, scan, std::move(append_row),
                 [page, on_done = std::move(on_done)](absl::StatusOr<std::string> cursor) mutable {
                   if (!cursor.ok()) return on_done(cursor.status());
                   page->next_cursor = *std::move(cursor);
                   on_done(std::move(*page));
                 });
}

}  // namespace tidemark::catalog
