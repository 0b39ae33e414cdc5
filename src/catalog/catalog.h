#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/scheduler.h"
#include "catalog/cached_descriptors.h"
#include "catalog/descriptors.pb.h"
#include "catalog/paxos/register_key.h"
#include "catalog/statement.h"
#include "format/release.h"

namespace tidemark::catalog {

inline constexpr int kMaxAttributeCount = 4096;  // Per table.
inline constexpr int kMaxIndexCount = 64;        // Per table.

// The id of no keyspace. A drop with it only finishes another statement's drop, and records its own start.
inline constexpr uint64_t kMissingKeyspaceId = 1;

enum class Freshness : uint8_t {
  kCached,  // May answer from the cache or the nearest replica. NotFound still rests on a strong read.
  // As kCached, for a table that will only be read. If too few replicas are reachable to end a TRUNCATE or DROP, yields
  // the generation that the nearest replica knows, without caching it.
  kReadable,
  kStrong,  // Reflects every change that was acknowledged before the call, and updates the cache.
};

// What an uncached read does if no second replica answers within a second.
enum class Fallback : bool {
  kNone,
  kNearestReplica,  // May miss acknowledged changes. Lets drivers connect to a node that is cut off.
};

// IF NOT EXISTS for a creation, IF EXISTS otherwise: the call yields false instead of AlreadyExists or NotFound.
enum class Conditional : bool { kNo, kYes };

template <typename Value>
using ResultCallback = Callback<absl::StatusOr<Value>>;

// Receives whether the call changed the catalog.
using ChangeCallback = ResultCallback<bool>;

// Edits a descriptor in place or returns the error of the call. Runs again whenever a concurrent change wins.
template <typename Message>
using Editor = std::function<absl::Status(Message&)>;

template <typename Descriptor>
struct Page {
  std::vector<Descriptor> descriptors;  // May be empty although a further page follows.
  std::string next_cursor;              // Empty after the last page.
};

struct SchemaEvent {
  enum class Change : uint8_t { kCreated, kUpdated, kDropped };
  enum class Target : uint8_t { kKeyspace, kTable, kType };

  Change change{};
  Target target{};
  std::string keyspace_name;
  uint64_t keyspace_id = 0;  // For the permission check: the name may belong to another tenant by now.
  std::string object_name;   // Empty for a keyspace.
  bool is_gap = false;       // Stands for events that may be lost. The other fields are then unset.
};

// Ends a subscription when it is destroyed, which must happen on the catalog's loop.
using Watch = std::shared_ptr<void>;

// The part of Catalog that queries use. These functions follow the contracts of find_role and load_role below.
class TableLookup {
 public:
  virtual ~TableLookup() = default;

  virtual const TablePointer* find_table(std::string_view keyspace_name, std::string_view table_name) = 0;
  virtual void load_table(std::string_view keyspace_name, std::string_view table_name, Freshness freshness,
                          ResultCallback<TablePointer> on_done) = 0;
};

// One event loop's interface to keyspaces, tables and roles. Not thread-safe. Each callback runs exactly once, on that
// loop, possibly inside the call. Names are case-sensitive. The catalog checks no permission and parses no CQL type.
//
// Errors carry a message for the client: NotFound, AlreadyExists, InvalidArgument, ResourceExhausted (a quota or a size
// limit), Unavailable (too few replicas; nothing changed) and DeadlineExceeded (the change may still take effect).
// After a change succeeds, the caches of all reachable nodes reflect it, and replicas refuse older revision guards.
class Catalog : public TableLookup {
 public:
  // The request path: one hash lookup, no lock, allocation or reference count on a hit. Returns nullptr on a miss; call
  // the matching load function then. The result is valid until the next call on this catalog; copy the shared pointer
  // to keep the descriptor. Call these for every request, since the hit also drives the periodic revalidation.
  virtual const RolePointer* find_role(std::string_view role_name) = 0;

  // Concurrent loads of one name are coalesced. Use kStrong after Outcome::kFenced or an unknown attribute, type field
  // or type; for a table it also completes an unfinished TRUNCATE, so that the resulting store is not fenced by it.
  // Use kStrong for a role before refusing a login or a permission.
  virtual void load_keyspace(std::string_view keyspace_name, Freshness freshness,
                             ResultCallback<KeyspacePointer> on_done) = 0;
  virtual void load_role(std::string_view role_name, Freshness freshness, ResultCallback<RolePointer> on_done) = 0;

  // As load_role with kStrong, except that it may miss a GRANT. Calls in quick succession need no round trip.
  virtual void confirm_role(std::string_view role_name, ResultCallback<RolePointer> on_done) = 0;

  // Strong reads that bypass the cache. `cursor` is empty for the first page. Tables come in name order (none if the
  // keyspace does not exist), keyspaces and roles in token order.
  virtual void read_table(std::string_view keyspace_name, std::string_view table_name,
                          ResultCallback<TableDescriptor> on_done, Fallback fallback = Fallback::kNone) = 0;
  virtual void list_tables(std::string_view keyspace_name, std::string cursor,
                           ResultCallback<Page<TableDescriptor>> on_done, Fallback fallback = Fallback::kNone) = 0;
  virtual void list_keyspaces(std::string cursor, ResultCallback<Page<KeyspaceDescriptor>> on_done,
                              Fallback fallback = Fallback::kNone) = 0;
  virtual void list_roles(std::string cursor, ResultCallback<Page<RoleDescriptor>> on_done) = 0;

  // In the functions below, a nonzero `keyspace_id` (also the one in `table`) is the id for which the caller checked
  // permissions: if the name now belongs to another keyspace, the result is that of a missing keyspace.

  virtual void create_keyspace(KeyspaceDescriptor keyspace, Conditional conditional, ChangeCallback on_done,
                               const StatementPointer& statement = nullptr) = 0;
  // As create_keyspace. The role `creator` has all permissions on the keyspace from the moment at which it exists.
  virtual void create_owned_keyspace(KeyspaceDescriptor keyspace, const RolePointer& creator, Conditional conditional,
                                     ChangeCallback on_done, const StatementPointer& statement = nullptr) = 0;
  virtual void alter_keyspace(std::string keyspace_name, uint64_t keyspace_id, Editor<KeyspaceOptions> editor,
                              ChangeCallback on_done, const StatementPointer& statement = nullptr) = 0;
  virtual void drop_keyspace(std::string keyspace_name, uint64_t keyspace_id, Conditional conditional,
                             ChangeCallback on_done, const StatementPointer& statement = nullptr) = 0;

  virtual void create_type(std::string keyspace_name, uint64_t keyspace_id, UserType type, Conditional conditional,
                           ChangeCallback on_done, const StatementPointer& statement = nullptr) = 0;
  // `conditional` applies to the field's name. Fails with InvalidArgument if the field would make a table or another
  // type invalid.
  virtual void add_type_field(std::string keyspace_name, uint64_t keyspace_id, std::string type_name, TypeField field,
                              Conditional conditional, ChangeCallback on_done,
                              const StatementPointer& statement = nullptr) = 0;
  // Fails with InvalidArgument while a table or another type uses the type.
  virtual void drop_type(std::string keyspace_name, uint64_t keyspace_id, std::string type_name,
                         Conditional conditional, ChangeCallback on_done,
                         const StatementPointer& statement = nullptr) = 0;

  struct TableReference {
    std::string keyspace_name;
    uint64_t keyspace_id = 0;
    std::string table_name;
  };

  // A missing keyspace is NotFound, whatever `conditional` is.
  virtual void create_table(TableDescriptor table, Conditional conditional, ChangeCallback on_done,
                            const StatementPointer& statement = nullptr) = 0;
  // Adds all of `attributes` or none. `conditional` skips those whose names exist, which are InvalidArgument otherwise.
  virtual void add_attributes(TableReference table, std::vector<Attribute> attributes, Conditional conditional,
                              ChangeCallback on_done, const StatementPointer& statement = nullptr) = 0;
  virtual void alter_table(TableReference table, Editor<TableOptions> editor, ChangeCallback on_done,
                           const StatementPointer& statement = nullptr) = 0;
  virtual void truncate_table(TableReference table, ChangeCallback on_done,
                              const StatementPointer& statement = nullptr) = 0;
  virtual void drop_table(TableReference table, Conditional conditional, ChangeCallback on_done,
                          const StatementPointer& statement = nullptr) = 0;

  // Yields NotFound unless the table has `table_id`, for which the caller has validated `index`. `conditional` skips an
  // index whose definition the table has, which is InvalidArgument otherwise. Yields Aborted if another index of the
  // keyspace has the name or is taking it; the caller then lists the names again. An `index` that has only a name is
  // never created: it is skipped or refused if the table has that name, and NotFound otherwise.
  virtual void create_index(TableReference table, uint64_t table_id, IndexDescriptor index, Conditional conditional,
                            ChangeCallback on_done, const StatementPointer& statement = nullptr) = 0;
  // Yields the names of the tables that have the index, and prevents its creation by an earlier statement.
  virtual void begin_index_drop(std::string keyspace_name, uint64_t keyspace_id, std::string index_name,
                                ResultCallback<std::vector<std::string>> on_done,
                                const StatementPointer& statement = nullptr) = 0;
  virtual void drop_index(TableReference table, std::string index_name, ChangeCallback on_done,
                          const StatementPointer& statement = nullptr) = 0;

  virtual void create_role(RoleDescriptor role, Conditional conditional, ChangeCallback on_done,
                           const StatementPointer& statement = nullptr) = 0;
  virtual void alter_role(std::string role_name, Editor<RoleDescriptor> editor, ChangeCallback on_done,
                          const StatementPointer& statement = nullptr) = 0;
  virtual void drop_role(std::string role_name, Conditional conditional, ChangeCallback on_done,
                         const StatementPointer& statement = nullptr) = 0;
  // `grant` names the keyspace and its id, from load_keyspace, or neither for ALL KEYSPACES.
  virtual void grant_permissions(std::string role_name, Grant grant, ChangeCallback on_done,
                                 const StatementPointer& statement = nullptr) = 0;
  virtual void revoke_permissions(std::string role_name, Grant grant, ChangeCallback on_done,
                                  const StatementPointer& statement = nullptr) = 0;

  // Calls `on_event`, never inside a call on this catalog, for changes in `keyspace_name`, or in every keyspace if it
  // is empty. When nodes fail, events arrive late and out of order.
  [[nodiscard]] virtual Watch watch_keyspace(std::string keyspace_name,
                                             std::function<void(const SchemaEvent&)> on_event) = 0;
};

}  // namespace tidemark::catalog
