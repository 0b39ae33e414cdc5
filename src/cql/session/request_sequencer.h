#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "cql/query/list_access.h"
#include "cql/session/footprint.h"

namespace tidemark::cql {

// Makes the requests of one connection take effect in the order of sending (P9.4). Performs no I/O.
//
// The rule: a request enters a stage only after each earlier request that may conflict with it has been answered, or
// has narrowed its footprint so that it no longer does. No request waits for a later one, so there is no deadlock.
//
//   Stage        Request                    Conflicts with an earlier
//   kParsing     any with a text            USE
//   kExecution   change or USE              change that does not commute with it, or write that it affects
//                write                      change that affects it: a DROP, TRUNCATE or default TTL of its table
//                INSERT JSON                also a column addition to its table
//   kCellAccess  plain write                conditional write of its cells
//                list write or edit         list write or edit of its row, unless both are of one kind that commutes
//                conditional write          write of its cells; conditional write of its partition, until submitted
//   kRepetition  any that was found invalid change
//
// So reads wait for no write, and plain writes, which their versions order, never wait for each other.
class RequestSequencer {
  struct Request;

 public:
  using RequestId = std::list<Request>::iterator;

  enum class Stage : uint8_t { kParsing, kExecution, kCellAccess, kRepetition };

  // What the earlier requests have left for a request. Each comment names the stage from which the member is valid.
  struct Context {
    std::shared_ptr<const std::string> keyspace;  // kParsing. Empty if there is none.
    bool follows_truncation = false;              // kExecution. A TRUNCATE was answered after the request arrived.
    bool is_refutation_outdated = false;          // kCellAccess. See WorkScheduler.
    uint64_t overtaking_column_mask = 0;          // See WorkScheduler.
  };

  // What a request leaves for the later ones.
  struct Result {
    std::optional<std::string> keyspace;  // Of a successful USE. Empty after one that a fault or overload failed.
    bool object_exists = false;           // A creation has succeeded, or has found its object.
  };

  // Call for each frame on arrival. The request counts as a read, so set its footprint before adding the next one.
  RequestId add_request();
  // The remaining functions require that `request_id` has not been removed.

  // `footprint` must cover all that the request may do. It replaces the previous one, which must have covered it.
  void set_footprint(RequestId request_id, Footprint footprint);
  // Sets the cells that an evaluated write uses. Ignored if repeated before the next set_footprint.
  void set_accesses(RequestId request_id, const ListAccesses& accesses);
  // Records the progress of a conditional write.
  void set_access_kind(RequestId request_id, ListAccess::Kind kind);

  // Returns true if the request may enter `stage`; kCellAccess concerns `accesses`. Otherwise `on_change`, unless it is
  // null, runs once the call is worth repeating, and must not call the sequencer itself.
  bool try_start_stage(RequestId request_id, Stage stage, Task on_change, const ListAccesses& accesses = {});

  // Whether the request is the oldest, and some later one waits for its stage.
  [[nodiscard]] bool blocks_later_request(RequestId request_id) const {
    return waiter_count_ > 0 && request_id == requests_.begin();
  }

  [[nodiscard]] static const Context& get_context(RequestId request_id) { return request_id->context; }

  static void prefetch_request(RequestId request_id);
  // Prefetches what remove_request changes of the adjacent requests.
  static void prefetch_neighbors(RequestId request_id);

  // That of the last USE that has been answered.
  [[nodiscard]] const std::string& get_keyspace() const { return *keyspace_; }

  // Call when the request is answered.
  void remove_request(RequestId request_id, const Result& result);

 private:
  // Values of Request::barrier_key. Any other is the hash of a partition, whose collisions with these are harmless.
  static constexpr int64_t kSchemaKey = INT64_MIN;
  static constexpr int64_t kAnyPartitionKey = INT64_MIN + 1;

  struct Request {
    [[nodiscard]] bool reads_cells() const;
    [[nodiscard]] bool is_refuted() const;
    [[nodiscard]] std::optional<int64_t> compute_barrier_key() const;

    uint64_t index = 0;      // In the order of arrival.
    uint64_t use_index = 0;  // Of the USE that context.keyspace is from.
    Footprint footprint;
    std::optional<ListAccesses> accesses;  // Absent until the write has been evaluated.
    Context context;
    std::optional<int64_t> barrier_key;  // Of its element of barriers_.
    std::vector<Task> waiters;
  };

  // Returns the latest earlier request that satisfies `predicate`, among those that can conflict with `stage`.
  Request* find_predecessor(RequestId request_id, Stage stage, const ListAccesses& accesses,
                            absl::FunctionRef<bool(Request&)> predicate);
  void record_overtaking(RequestId request_id, const ListAccesses& accesses);
  [[nodiscard]] bool has_conflict(const Request& later, Stage stage, const ListAccesses& accesses,
                                  const Request& earlier) const;
  [[nodiscard]] bool has_schema_conflict(const SchemaAccess& later, const SchemaAccess& earlier) const;
  void handle_change(Request& request);
  void run_waiters(std::vector<Task>& waiters);
  void record_existence(const SchemaAccess& access, bool object_exists);

  std::list<Request> requests_;  // In the order of arrival.
  // The requests other than reads and plain writes, by key and index, which those find here without a scan.
  std::map<std::pair<int64_t, uint64_t>, Request*> barriers_;
  // The objects that creations have found to exist, since the last drop and the last time without a change.
  absl::flat_hash_set<size_t> existing_objects_;
  std::shared_ptr<const std::string> keyspace_ = std::make_shared<const std::string>();
  uint64_t use_index_ = 0;  // Of the USE that keyspace_ is from.
  uint64_t next_index_ = 0;
  size_t waiter_count_ = 0;  // Over all requests.
};

}  // namespace tidemark::cql
