#include "cql/schema/catalog_reader.h"

#include <map>

#include "catalog/descriptor_listing.h"
#include "cql/error.h"
#include "cql/schema/authorization.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/system/system_tables.h"

namespace tidemark::cql {
namespace {

using catalog::KeyspaceDescriptor;
using catalog::Page;
using catalog::TableDescriptor;

constexpr size_t kParallelKeyspaceCount = 64;
// Of serialized descriptors. A page ends past the first size, except inside a keyspace that it may not divide.
constexpr size_t kTargetPageBytes = size_t{512} << 10;
constexpr size_t kMaxUndividedBytes = size_t{6} << 20;
// Of serialized keyspace descriptors, which hold the user types. Above the size of any one.
constexpr size_t kMaxListedBytes = size_t{1280} << 10;

// `read_page` takes a cursor and a callback.
template <typename Descriptor, typename PageReader>
Coroutine<absl::Status> visit_descriptors(PageReader read_page, std::function<void(Descriptor)> visit_descriptor) {
  std::string cursor;
  const auto start_read = [&](auto on_done) { read_page(cursor, std::move(on_done)); };
  do {
    TIDEMARK_CO_ASSIGN_OR_RETURN(Page<Descriptor> page,
                                 co_await await_callback<absl::StatusOr<Page<Descriptor>>>(start_read));
    for (Descriptor& descriptor : page.descriptors) visit_descriptor(std::move(descriptor));
    cursor = std::move(page.next_cursor);
  } while (!cursor.empty());
  co_return absl::OkStatus();
}

// Finds the candidate keyspaces, then reads them in groups of kParallelKeyspaceCount.
class SchemaReader {
 public:
  SchemaReader(catalog::Catalog& catalog, const catalog::RoleDescriptor& role, const SchemaRequest& request)
      : catalog_(catalog), role_(role), request_(request) {}

  Coroutine<absl::StatusOr<SchemaPage>> read_page() {
    TIDEMARK_CO_RETURN_IF_ERROR(co_await find_candidates());
    size_t table_count = 0;
    while (!candidates_.empty() && !page_.next_keyspace_name) {
      if (page_bytes_ > kTargetPageBytes ||
          (request_.table_count_hint != 0 && table_count >= request_.table_count_hint)) {
        page_.next_keyspace_name = candidates_.begin()->first;
        break;
      }
      TIDEMARK_CO_RETURN_IF_ERROR(co_await read_next_group());
      for (auto& [name, candidate] : group_) {
        if (is_after_page(name)) break;
        page_bytes_ += candidate.size_bytes;
        if (request_.needs_keyspace && !candidate.has_keyspace) continue;
        table_count += candidate.contents.tables.size();
        page_.keyspaces.push_back(std::move(candidate.contents));
      }
      group_.clear();
    }
    if (!page_.next_keyspace_name) page_.next_keyspace_name = first_omitted_name_;
    co_return std::move(page_);
  }

 private:
  Coroutine<absl::Status> find_candidates() {
    for (const KeyspaceContents& contents : get_system_keyspaces()) add_candidate(contents.keyspace.name());
    if (!is_visible(0)) {
      for (const catalog::Grant& grant : role_.grants()) add_candidate(grant.keyspace_name());
    } else if (request_.keyspace_names) {
      for (const std::string& name : *request_.keyspace_names) add_candidate(name);
    } else {
      co_return co_await visit_descriptors<KeyspaceDescriptor>(
          [&](const std::string& cursor, auto on_done) {
            catalog_.list_keyspaces(cursor, std::move(on_done), request_.fallback);
          },
          [&](KeyspaceDescriptor keyspace) { add_listed_keyspace(std::move(keyspace)); });
    }
    co_return absl::OkStatus();
  }

  struct Candidate {
    KeyspaceContents contents;
    bool has_keyspace = false;
    size_t size_bytes = 0;  // Of the descriptors that its group has read.
  };

  [[nodiscard]] bool is_visible(uint64_t keyspace_id) const {
    return has_permission(role_, keyspace_id, catalog::PERMISSION_ALL);
  }

  // Returns null if the request excludes the keyspace.
  Candidate* add_candidate(const std::string& name) {
    const auto& names = request_.keyspace_names;
    if (name < request_.first_keyspace_name || !validate_object_name("Keyspace", name).ok()) return nullptr;
    if (names && !std::binary_search(names->begin(), names->end(), name)) return nullptr;
    Candidate& candidate = candidates_[name];
    candidate.contents.keyspace.set_name(name);
    return &candidate;
  }

  // Keyspaces arrive in token order. Keeps the first ones, in name order, that fit into kMaxListedBytes.
  void add_listed_keyspace(KeyspaceDescriptor keyspace) {
    if (first_omitted_name_ && keyspace.name() >= *first_omitted_name_) return;
    Candidate* candidate = add_candidate(keyspace.name());
    if (candidate == nullptr) return;
    listed_bytes_ += keyspace.ByteSizeLong();
    *candidate = {{std::move(keyspace)}, true};
    while (listed_bytes_ > kMaxListedBytes) {
      const auto last = candidates_.extract(std::prev(candidates_.end()));
      if (last.mapped().has_keyspace) listed_bytes_ -= last.mapped().contents.keyspace.ByteSizeLong();
      first_omitted_name_ = last.key();
    }
  }

  Coroutine<absl::Status> read_next_group() {
    while (!candidates_.empty() && group_.size() < kParallelKeyspaceCount) {
      group_.insert(candidates_.extract(candidates_.begin()));
    }
    absl::Status result;
    CallbackGroup reads;
    const auto record_status = [&](const absl::Status& status) {
      if (!absl::IsNotFound(status)) result.Update(status);
    };
    for (auto& [name, candidate] : group_) {
      if (is_system_keyspace(name)) {
        copy_system_keyspace(candidate);
        continue;
      }
      if (request_.needs_keyspace && !candidate.has_keyspace)
        start_coroutine(read_keyspace(name, candidate), reads.make_callback(record_status));
      if (request_.needs_tables)
        start_coroutine(request_.table_name ? read_table(name, candidate) : list_tables(name, candidate),
                        reads.make_callback(record_status));
    }
    co_await reads.wait_for_all();
    co_return result;
  }

  void copy_system_keyspace(Candidate& candidate) const {
    candidate.has_keyspace = true;
    for (const KeyspaceContents& contents : get_system_keyspaces()) {
      if (!request_.needs_tables || contents.keyspace.name() != candidate.contents.keyspace.name()) continue;
      for (const TableDescriptor& table : contents.tables) {
        if (table.name() != request_.table_name.value_or(table.name())) continue;
        candidate.contents.tables.push_back(table);
        candidate.size_bytes += table.ByteSizeLong();
      }
    }
  }

  Coroutine<absl::Status> read_keyspace(const std::string& name, Candidate& candidate) {
    using Result = absl::StatusOr<catalog::KeyspacePointer>;
    catalog::Freshness freshness = catalog::Freshness::kStrong;
    const auto start_load = [&](auto on_done) { catalog_.load_keyspace(name, freshness, std::move(on_done)); };
    Result keyspace = co_await await_callback<Result>(start_load);
    // Like the catalog's listings: drivers must be able to connect to a node that is cut off.
    if (request_.fallback != catalog::Fallback::kNone &&
        (absl::IsUnavailable(keyspace.status()) || absl::IsDeadlineExceeded(keyspace.status()))) {
      freshness = catalog::Freshness::kCached;
      keyspace = co_await await_callback<Result>(start_load);
    }
    if (keyspace.ok() && is_visible((*keyspace)->descriptor.keyspace_id())) {
      candidate.contents.keyspace = (*keyspace)->descriptor;
      candidate.has_keyspace = true;
      candidate.size_bytes += candidate.contents.keyspace.ByteSizeLong();
      limit_page();
    }
    co_return keyspace.status();
  }

  Coroutine<absl::Status> read_table(const std::string& keyspace_name, Candidate& candidate) {
    if (!validate_object_name("Table", *request_.table_name, kMaxTableNameBytes).ok()) co_return absl::OkStatus();
    absl::StatusOr<TableDescriptor> table = co_await await_callback<absl::StatusOr<TableDescriptor>>([&](auto on_done) {
      catalog_.read_table(keyspace_name, *request_.table_name, std::move(on_done), request_.fallback);
    });
    if (table.ok()) add_table(candidate, std::move(*table));
    limit_page();
    co_return table.status();
  }

  Coroutine<absl::Status> list_tables(const std::string& keyspace_name, Candidate& candidate) {
    const std::string first_name =
        keyspace_name == request_.first_keyspace_name ? request_.first_table_name.value_or("") : "";
    std::string cursor = first_name.empty() ? "" : catalog::make_table_cursor(keyspace_name, first_name);
    const auto start_read = [&](auto on_done) {
      catalog_.list_tables(keyspace_name, cursor, std::move(on_done), request_.fallback);
    };
    do {
      TIDEMARK_CO_ASSIGN_OR_RETURN(Page<TableDescriptor> page,
                                   co_await await_callback<absl::StatusOr<Page<TableDescriptor>>>(start_read));
      for (TableDescriptor& table : page.descriptors) add_table(candidate, std::move(table));
      limit_page();
      if (candidate.size_bytes > kMaxUndividedBytes) {
        co_return make_invalid_error(
            "The table definitions of keyspace {} exceed {} bytes; select "
            "single tables, or page through system_schema in ascending order",
            keyspace_name, kMaxUndividedBytes);
      }
      cursor = std::move(page.next_cursor);
    } while (!cursor.empty() && (!page_.next_keyspace_name || *page_.next_keyspace_name > keyspace_name));
    co_return absl::OkStatus();
  }

  void add_table(Candidate& candidate, TableDescriptor table) const {
    // The end of the page must never advance, since the tables behind it have been discarded.
    const bool is_after_end =
        table.keyspace_name() == page_.next_keyspace_name && table.name() >= page_.next_table_name;
    if (is_after_end || !is_visible(table.keyspace_id())) return;
    candidate.size_bytes += table.ByteSizeLong();
    candidate.contents.tables.push_back(std::move(table));
  }

  [[nodiscard]] bool is_after_page(const std::string& keyspace_name) const {
    const std::optional<std::string>& next_name = page_.next_keyspace_name;
    return next_name && (keyspace_name > *next_name || (keyspace_name == *next_name && page_.next_table_name.empty()));
  }

  // Ends the page where the descriptors read so far exceed kTargetPageBytes, and frees the later ones.
  void limit_page() {
    size_t size_bytes = page_bytes_;
    for (auto& [name, candidate] : group_) {
      std::vector<TableDescriptor>& tables = candidate.contents.tables;
      if (size_bytes > kTargetPageBytes && !is_after_page(name)) {
        page_.next_keyspace_name = name;
        page_.next_table_name.clear();
      }
      if (is_after_page(name)) {
        tables = {};
        KeyspaceDescriptor().Swap(&candidate.contents.keyspace);
        candidate.contents.keyspace.set_name(name);
        candidate.size_bytes = 0;
      }
      for (; request_.first_table_name && !tables.empty(); tables.pop_back()) {
        const size_t remaining_bytes = candidate.size_bytes - tables.back().ByteSizeLong();
        if (size_bytes + remaining_bytes <= kTargetPageBytes) break;
        candidate.size_bytes = remaining_bytes;
        page_.next_keyspace_name = name;
        page_.next_table_name = tables.back().name();
      }
      size_bytes += candidate.size_bytes;
    }
  }

  catalog::Catalog& catalog_;
  const catalog::RoleDescriptor& role_;
  const SchemaRequest& request_;
  std::map<std::string, Candidate> candidates_;
  size_t listed_bytes_ = 0;                        // Of the descriptors that the listing has put into candidates_.
  std::optional<std::string> first_omitted_name_;  // It and the later listed keyspaces are left to the next page.
  std::map<std::string, Candidate> group_;         // Being read.
  size_t page_bytes_ = 0;                          // Without group_.
  SchemaPage page_;
};

}  // namespace

Coroutine<absl::StatusOr<SchemaPage>> read_schema(catalog::Catalog& catalog, catalog::RolePointer role,
                                                  SchemaRequest request) {
  if (request.keyspace_names) std::sort(request.keyspace_names->begin(), request.keyspace_names->end());
  // The grants decide which keyspaces are read, so a cached role could hide an existing one.
  if (role->descriptor.role_id() != 0 && request.fallback == catalog::Fallback::kNone) {
    const absl::StatusOr<catalog::RolePointer> latest = co_await load_latest_role(catalog, role->descriptor.name());
    TIDEMARK_CO_RETURN_IF_ERROR(check_role_current(role->descriptor, latest));
    role = *latest;
  }
  SchemaReader reader(catalog, role->descriptor, request);
  co_return co_await reader.read_page();
}

Coroutine<absl::Status> visit_tables(catalog::Catalog& catalog, const std::string& keyspace_name,
                                     std::function<void(TableDescriptor)> visit_table) {
  return visit_descriptors<TableDescriptor>(
      [&catalog, keyspace_name](const std::string& cursor, auto on_done) {
        catalog.list_tables(keyspace_name, cursor, std::move(on_done));
      },
      std::move(visit_table));
}

Coroutine<absl::Status> visit_roles(catalog::Catalog& catalog,
                                    std::function<void(catalog::RoleDescriptor)> visit_role) {
  return visit_descriptors<catalog::RoleDescriptor>(
      [&catalog](const std::string& cursor, auto on_done) { catalog.list_roles(cursor, std::move(on_done)); },
      std::move(visit_role));
}

}  // namespace tidemark::cql
