#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/scheduler.h"
#include "catalog/paxos/messages.pb.h"
#include "catalog/paxos/register_key.h"
#include "model/row_key.h"
#include "replication/shard_client.h"

namespace tidemark::catalog {

struct Environment;

// What an updater decides to write.
struct RegisterChange {
  std::string value;
  bool is_counted = false;
  // If set, the update fails with OutOfRange while the partition has this many other counted records.
  std::optional<uint32_t> max_counted_records;
  std::optional<std::string> pending_steps;  // Absent: those of the previous revision.
};

// Returns the change, nullopt for none, or the error of the update. It may run several times, also on stale records,
// but the update ends only on the result of its last run, and that run saw current records. `parent` is the empty
// record unless the update names a parent.
using RegisterUpdater = std::function<absl::StatusOr<std::optional<RegisterChange>>(const RegisterRecord& current,
                                                                                    const RegisterRecord& parent)>;

// The right to propose one value for the revision after `revision` without a prepare. Only the update that wrote
// `revision` gets it. That saves a round trip, and any region can propose without preempting another.
class FirstBallot {
 public:
  FirstBallot() = default;
  explicit FirstBallot(uint64_t revision) : revision_(std::make_shared<uint64_t>(revision)) {}

  // Returns true at most once for all copies.
  [[nodiscard]] bool try_use(uint64_t proposed_revision) const {
    return revision_ != nullptr && proposed_revision > 1 && std::exchange(*revision_, 0) + 1 == proposed_revision;
  }

 private:
  std::shared_ptr<uint64_t> revision_;
};

struct RegisterUpdate {
  RegisterKey key;
  // Optional: another register of the partition, on which the change depends (see list_children).
  std::string parent_name;
  RegisterUpdater updater;
  FirstBallot first_ballot;  // Only for a change that stays valid whatever happens to the parent.
  RegionIndex region = 0;    // Whose replica proposes with first_ballot.
  UpdatePriority priority = UPDATE_PRIORITY_NORMAL;
};

struct UpdateResult {
  bool is_changed = false;
  RegisterRecord record;  // At least as recent as the change.
  FirstBallot first_ballot;
};

struct RegisterRow {
  RegisterKey key;
  RegisterRecord record;
};

struct RegisterScan {
  ShardId shard_id{};
  std::optional<std::string> partition;  // Absent: all partitions of the shard.
  ClusteringRange names;
  std::string cursor;                       // Empty for the first page.
  uint32_t page_bytes = uint32_t{1} << 20;  // A page ends with the row that exceeds this size.
  uint32_t max_row_bytes = 0;               // If nonzero, a larger row fails the scan with OutOfRange.
  uint32_t row_limit = 1000;
};

struct RegisterPage {
  std::vector<RegisterRow> rows;
  std::string next_cursor;  // Empty after the last page.
};

// The highest revision that was prepared, by register name.
using ProposedRevisions = std::map<std::string, uint64_t>;

using RegisterRecords = std::map<std::string, RegisterRecord>;  // By register name.
using RecordsVisitor = std::function<absl::Status(const RegisterRecords&)>;
using RecordCallback = Callback<absl::StatusOr<RegisterRecord>>;
using PageCallback = Callback<absl::StatusOr<RegisterPage>>;
using UpdateCallback = Callback<absl::StatusOr<UpdateResult>>;

// Reads and updates linearizable registers from one event loop. Each (key, revision) is one instance of single-decree
// Paxos among the replicas of the key's shard, whose loops must have a PaxosService. The decided record is published
// as an ordinary row whose version is the revision, and no revision is proposed before the previous one is published.
//
// A cheap value: copy it freely. Each callback runs exactly once, possibly inside the call. Unavailable means that
// nothing changed; after DeadlineExceeded an update may still take effect, at most once.
class RegisterClient {
 public:
  using RowObserver = std::function<void(const RegisterRow&)>;

  RegisterClient(Scheduler& scheduler, replication::ShardClient& shard_client)
      : scheduler_(&scheduler), shard_client_(&shard_client) {}

  // The listings of this client may omit retired registers (RegisterScanner). `observe_row` is null, or sees each row
  // before list_registers yields it. Both must outlive the client.
  explicit RegisterClient(const Environment& environment, const RowObserver* observe_row = nullptr);

  // Yields revision 0 for a register that was never written.
  void read_register(const RegisterKey& key, replication::ReadLevel level, RecordCallback on_done) const;

  // Reads one page of registers.
  void list_registers(const RegisterScan& scan, replication::ReadLevel level, PageCallback on_done) const;

  // Applies the updater atomically and at most once. Without contention it takes two round trips between the two
  // nearest replicas, plus one from the caller to the replica in region 0.
  void update_register(RegisterUpdate update, UpdateCallback on_done) const;

  // Removes the pending steps from the published `record` in the background. This takes no agreement and no revision:
  // an update that misses it inherits the steps, which only repeats them.
  void clear_pending_steps(const RegisterKey& key, const RegisterRecord& record) const;

  // Decides `revision`, unless it is decided, by completing a proposal or by rewriting the unchanged value. Afterwards
  // no update that was proposed for it can still take effect. `revision - 1` must be published.
  void settle_revision(RegisterKey key, uint64_t revision, UpdateCallback on_done) const;

  // Lists the other registers of the parent's partition that were ever proposed, but may omit those with an absent
  // descriptor and no open proposal. `parent_revision` must be published.
  // An update that depends on an earlier revision of the parent either is listed, or never takes effect; settling the
  // next revision of a listed register ends it. A published register is listed also if its acceptor rows are lost.
  void list_children(const RegisterKey& parent_key, uint64_t parent_revision,
                     Callback<absl::StatusOr<ProposedRevisions>> on_done) const;

  // Passes the registers of the parent's partition to `visit_records` a page at a time, each once every update of it
  // that depends on a revision of the parent before the published `parent_revision` has taken effect or never will.
  // Writes only to registers with an open proposal. Ends with the first error of `visit_records`.
  void settle_children(const RegisterKey& parent_key, uint64_t parent_revision, RecordsVisitor visit_records,
                       Callback<absl::Status> on_done) const;

  // Records `count_ballot` for the parent, and lists the registers with acceptor rows as list_children does. A
  // prepare that names the parent either is listed, or reports at least that ballot.
  void list_proposals(const RegisterKey& parent_key, uint64_t count_ballot,
                      Callback<absl::StatusOr<ProposedRevisions>> on_done) const;

  [[nodiscard]] Scheduler& get_scheduler() const { return *scheduler_; }
  [[nodiscard]] replication::ShardClient& get_shard_client() const { return *shard_client_; }

 private:
  Scheduler* scheduler_;
  replication::ShardClient* shard_client_;
  const Environment* environment_ = nullptr;
  const RowObserver* observe_row_ = nullptr;
};

}  // namespace tidemark::catalog
