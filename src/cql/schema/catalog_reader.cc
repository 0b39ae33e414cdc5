#include "cql/schema/catalog_reader.h"

#include <map>

#include "base/fan_in.h"
#include "catalog/descriptor_listing.h"
#include "cql/error.h"
#include "cql/schema/authorization.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/system/system_tables.h"

namespace tidemark::cql {
namespace {

using catalog::KeyspaceDescriptor;
using catalog::Page;
using catalog::ResultCallback;
using catalog::TableDescriptor;

constexpr size_t kParallelKeyspaceCount = 64;
// Of serialized descriptors. A page ends past the first size, except inside a keyspace that it may not divide.
constexpr size_t kTargetPageBytes = size_t{512} << 10;
constexpr size_t kMaxUndividedBytes = size_t{6} << 20;
// Of serialized keyspace descriptors, which hold the user types. Above the size of any one.
constexpr size_t kMaxListedBytes = size_t{1280} << 10;

template <typename Descriptor>
using PageReader = std::function<void(std::string cursor, ResultCallback<Page<Descriptor>>)>;

template <typename Descriptor>
void visit_descriptors(const PageReader<Descriptor>& read_page, std::function<void(Descriptor)> visit_descriptor,
                       Callback<absl::Status> on_done, std::string cursor = {}) {
  read_page(std::move(cursor), [read_page, visit_descriptor = std::move(visit_descriptor),
                                on_done = std::move(on_done)](absl::StatusOr<Page<Descriptor>> page) mutable {
    if (!page.ok()) return on_done(page.status());
    for (Descriptor& descriptor : std::exchange(page->descriptors, {})) visit_descriptor(std::move(descriptor));
    if (page->next_cursor.empty()) return on_done(absl::OkStatus());
    visit_descriptors<Descriptor>(read_page, std::move(visit_descriptor), std::move(on_done), page->next_cursor);
  });
}

// Finds the candidate keyspaces, then reads them in groups of kParallelKeyspaceCount.
class SchemaReader : public std::enable_shared_from_this<SchemaReader> {
 public:
  SchemaReader(catalog::Catalog& catalog, catalog::RolePointer role, SchemaRequest request,
               ResultCallback<SchemaPage> on_done)
      : catalog_(catalog), role_(std::move(role)), request_(std::move(request)), on_done_(std::move(on_done)) {}

  // The grants decide which keyspaces are read, so a cached role could hide an existing one.
  void start_reading() {
    if (role_->descriptor.role_id() == 0 || request_.fallback != catalog::Fallback::kNone) return find_candidates();
    catalog_.load_role(role_->descriptor.name(), catalog::Freshness::kStrong,
                       [this, self = shared_from_this()](const absl::StatusOr<catalog::RolePointer>& latest) {
                         const absl::Status status = check_role_current(role_->descriptor, latest);
                         if (!status.ok()) return on_done_(status);
                         role_ = *latest;
                         find_candidates();
                       });
  }

 private:
  void find_candidates() {
    const bool sees_all = is_visible(0);
    for (const KeyspaceContents& contents : get_system_keyspaces()) add_candidate(contents.keyspace.name());
    if (!sees_all) {
      for (const catalog::Grant& grant : role_->descriptor.grants()) add_candidate(grant.keyspace_name());
    } else if (request_.keyspace_names) {
      for (const std::string& name : *request_.keyspace_names) add_candidate(name);
    } else {
      return list_keyspaces();
    }
    read_next_group();
  }

  struct Candidate {
    KeyspaceContents contents;
    bool has_keyspace = false;
    size_t size_bytes = 0;  // Of the descriptors that its group has read.
  };

  [[nodiscard]] bool is_visible(uint64_t keyspace_id) const {
    return has_permission(role_->descriptor, keyspace_id, catalog::PERMISSION_ALL);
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

  void list_keyspaces() {
    visit_descriptors<KeyspaceDescriptor>(
        [&catalog = catalog_, fallback = request_.fallback](std::string cursor, auto on_page) {
          catalog.list_keyspaces(std::move(cursor), std::move(on_page), fallback);
        },
        [this](KeyspaceDescriptor keyspace) { add_listed_keyspace(std::move(keyspace)); },
        [this, self = shared_from_this()](const absl::Status& status) {
          status.ok() ? read_next_group() : on_done_(status);
        });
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

  void read_next_group() {
    while (!candidates_.empty() && group_.size() < kParallelKeyspaceCount) {
      group_.insert(candidates_.extract(candidates_.begin()));
    }
    for (auto& [name, candidate] : group_) {
      if (is_system_keyspace(name)) {
        copy_system_keyspace(candidate);
        continue;
      }
      if (request_.needs_keyspace && !candidate.has_keyspace) read_keyspace(candidate, catalog::Freshness::kStrong);
      if (request_.needs_tables) read_tables(name, candidate);
    }
    finish_read(absl::OkStatus());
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

  void read_keyspace(Candidate& candidate, catalog::Freshness freshness) {
    reads_.add_operation();
    catalog_.load_keyspace(std::string(candidate.contents.keyspace.name()), freshness,
                           [this, self = shared_from_this(), &candidate,
                            freshness](const absl::StatusOr<catalog::KeyspacePointer>& keyspace) {
                             if (keyspace.ok() && is_visible((*keyspace)->descriptor.keyspace_id())) {
                               candidate.contents.keyspace = (*keyspace)->descriptor;
                               candidate.has_keyspace = true;
                               candidate.size_bytes += candidate.contents.keyspace.ByteSizeLong();
                               limit_page();
                             }
                             const bool is_unreachable =
                                 absl::IsUnavailable(keyspace.status()) || absl::IsDeadlineExceeded(keyspace.status());
                             if (!is_unreachable || freshness == catalog::Freshness::kCached ||
                                 request_.fallback == catalog::Fallback::kNone)
                               return finish_read(keyspace.status());
                             // Like the catalog's listings: drivers must be able to connect to a node that is cut off.
                             read_keyspace(candidate, catalog::Freshness::kCached);
                             finish_read(absl::OkStatus());
                           });
  }

  void read_tables(const std::string& keyspace_name, Candidate& candidate) {
    reads_.add_operation();
    if (!request_.table_name) {
      const std::string first_name =
          keyspace_name == request_.first_keyspace_name ? request_.first_table_name.value_or("") : "";
      return list_tables(keyspace_name,
                         first_name.empty() ? "" : catalog::make_table_cursor(keyspace_name, first_name));
    }
    if (!validate_object_name("Table", *request_.table_name).ok()) return finish_read(absl::OkStatus());
    catalog_.read_table(
        keyspace_name, *request_.table_name,
        [this, self = shared_from_this(), &candidate](absl::StatusOr<TableDescriptor> table) {
          if (table.ok()) add_table(candidate, std::move(*table));
          limit_page();
          finish_read(table.status());
        },
        request_.fallback);
  }

  void list_tables(const std::string& keyspace_name, std::string cursor) {
    catalog_.list_tables(
        keyspace_name, std::move(cursor),
        [this, self = shared_from_this(), keyspace_name](absl::StatusOr<Page<TableDescriptor>> page) {
          if (!page.ok()) return finish_read(page.status());
          Candidate& candidate = group_.at(keyspace_name);
          for (TableDescriptor& table : page->descriptors) add_table(candidate, std::move(table));
          limit_page();
          if (candidate.size_bytes > kMaxUndividedBytes) {
            return finish_read(
                make_invalid_error("The table definitions of keyspace {} exceed {} bytes; select "
                                   "single tables, or page through system_schema in ascending order",
                                   keyspace_name, kMaxUndividedBytes));
          }
          const bool is_page_full = page_.next_keyspace_name && *page_.next_keyspace_name <= keyspace_name;
          page->next_cursor.empty() || is_page_full ? finish_read(absl::OkStatus())
                                                    : list_tables(keyspace_name, page->next_cursor);
        },
        request_.fallback);
  }

  void add_table(Candidate& candidate, TableDescriptor table) const {
    if (!is_visible(table.keyspace_id())) return;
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

  void finish_read(const absl::Status& status) {
    if (!absl::IsNotFound(status)) status_.Update(status);
    if (!reads_.finish_operation()) return;
    if (!status_.ok()) return on_done_(status_);
    for (auto& [name, candidate] : std::exchange(group_, {})) {
      if (is_after_page(name)) break;
      page_bytes_ += candidate.size_bytes;
      if (request_.needs_keyspace && !candidate.has_keyspace) continue;
      table_count_ += candidate.contents.tables.size();
      page_.keyspaces.push_back(std::move(candidate.contents));
    }
    if (!candidates_.empty() && !page_.next_keyspace_name) {
      if (page_bytes_ <= kTargetPageBytes &&
          (request_.table_count_hint == 0 || table_count_ < request_.table_count_hint))
        return read_next_group();
      page_.next_keyspace_name = candidates_.begin()->first;
    }
    if (!page_.next_keyspace_name) page_.next_keyspace_name = first_omitted_name_;
    on_done_(std::move(page_));
  }

  catalog::Catalog& catalog_;
  catalog::RolePointer role_;
  SchemaRequest request_;
  ResultCallback<SchemaPage> on_done_;
  std::map<std::string, Candidate> candidates_;
  size_t listed_bytes_ = 0;                        // Of the descriptors that the listing has put into candidates_.
  std::optional<std::string> first_omitted_name_;  // It and the later listed keyspaces are left to the next page.
  std::map<std::string, Candidate> group_;         // Being read.
  FanIn reads_;
  size_t table_count_ = 0;
  size_t page_bytes_ = 0;  // Without group_.
  absl::Status status_;
  SchemaPage page_;
};

}  // namespace

void read_schema(catalog::Catalog& catalog, catalog::RolePointer role, SchemaRequest request,
                 ResultCallback<SchemaPage> on_done) {
  if (request.keyspace_names) std::sort(request.keyspace_names->begin(), request.keyspace_names->end());
  std::make_shared<SchemaReader>(catalog, std::move(role), std::move(request), std::move(on_done))->start_reading();
}

void visit_roles(catalog::Catalog& catalog, std::function<void(catalog::RoleDescriptor)> visit_role,
                 Callback<absl::Status> on_done) {
  visit_descriptors<catalog::RoleDescriptor>(
      [&catalog](std::string cursor, auto on_page) { catalog.list_roles(std::move(cursor), std::move(on_page)); },
      std::move(visit_role), std::move(on_done));
}

}  // namespace tidemark::cql
