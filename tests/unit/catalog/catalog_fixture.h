#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "catalog/descriptor_records.h"
#include "fake_cluster.h"

namespace tidemark::catalog {

using namespace std::chrono_literals;

MATCHER_P(HasCode, code, "") { return arg.status().code() == code; }
MATCHER_P(Yields, value, "") {
  *result_listener << arg.status();
  return arg.ok() && *arg == value;
}

// A cluster with the keyspace "shop", and synchronous forms of the catalog's calls.
class CatalogTest : public testing::Test {
 protected:
  using Result = absl::StatusOr<bool>;

  explicit CatalogTest(const Options& options = {}, format::FormatVersion format = format::kOldestActiveFormat)
      : cluster_(1, options, nullptr, format) {}

  void SetUp() override { ASSERT_THAT(create_keyspace(3, "shop"), Yields(true)); }

  FakeCluster& get_cluster() { return cluster_; }
  Catalog& get_catalog(size_t node_index) { return cluster_.get_catalog(node_index); }

  // The later changes run on behalf of `statement`.
  void set_statement(StatementPointer statement) { statement_ = std::move(statement); }

  // Starts a changing call; the returned result is Unknown until the call ends.
  template <typename Method, typename... Arguments>
  const Result& start_change(size_t node_index, Method method, Arguments... arguments) {
    Result& result = results_.emplace_back();
    (get_catalog(node_index).*method)(
        std::move(arguments)..., [&result](Result value) { result = std::move(value); }, statement_);
    return result;
  }

  const Result& await_change(const Result& result) {
    cluster_.run_until([&result] { return !absl::IsUnknown(result.status()); });
    return result;
  }

  template <typename... Arguments>
  Result run_change(size_t node_index, Arguments... arguments) {
    return await_change(start_change(node_index, std::move(arguments)...));
  }

  // Runs until a replica receives the accept that decides a drop or truncation.
  template <typename Descriptor>
  void await_removal_proposal() {
    bool is_proposed = false;
    cluster_.get_faults().drops_request = [&is_proposed](RegionIndex /*region*/, const PaxosRequest& request) {
      RegisterRecord record;
      is_proposed |= request.has_accept() && record.ParseFromString(request.accept().record()) &&
                     parse_descriptor<Descriptor>(record).value().state() != OBJECT_STATE_LIVE;
      return false;
    };
    cluster_.run_until([&is_proposed] { return is_proposed; });
    cluster_.get_faults().drops_request = nullptr;
    cluster_.run_for(90ms);  // Its coordinator has yet to learn the result.
  }

  static Attribute make_attribute(const std::string& name, const std::string& user_type_name = "") {
    Attribute attribute;
    attribute.set_name(name);
    if (!user_type_name.empty()) attribute.add_user_type_names(user_type_name);
    return attribute;
  }

  static TableDescriptor make_table(const std::string& name, const Attribute& attribute = make_attribute("key")) {
    TableDescriptor table;
    table.set_keyspace_name("shop");
    table.set_name(name);
    *table.add_attributes() = attribute;
    return table;
  }

  static Catalog::TableReference make_reference(const std::string& name) { return {"shop", 0, name}; }

  static const TableDescriptor& get_descriptor(const absl::StatusOr<TablePointer>& table) {
    return *static_cast<const TableDescriptor*>(table.value()->compiled_schema.get());
  }

  Result create_keyspace(size_t node_index, const std::string& name) {
    KeyspaceDescriptor keyspace;
    keyspace.set_name(name);
    return run_change(node_index, &Catalog::create_keyspace, keyspace, Conditional::kNo);
  }

  Result drop_keyspace(size_t node_index) {
    return run_change(node_index, &Catalog::drop_keyspace, "shop", 0, Conditional::kNo);
  }

  Result create_table(size_t node_index, const std::string& name, Conditional conditional = Conditional::kNo) {
    return run_change(node_index, &Catalog::create_table, make_table(name), conditional);
  }

  Result drop_table(size_t node_index, const std::string& name, Conditional conditional = Conditional::kNo) {
    return run_change(node_index, &Catalog::drop_table, make_reference(name), conditional);
  }

  Result add_attribute(size_t node_index, const std::string& table_name, const std::string& name,
                       Conditional conditional = Conditional::kNo) {
    return run_change(node_index, &Catalog::add_attributes, make_reference(table_name),
                      std::vector{make_attribute(name)}, conditional);
  }

  absl::StatusOr<TablePointer> load_table(size_t node_index, const std::string& name,
                                          Freshness freshness = Freshness::kCached) {
    return cluster_.await_result<TablePointer>(
        [&](auto on_done) { get_catalog(node_index).load_table("shop", name, freshness, on_done); });
  }

  absl::StatusOr<TableDescriptor> read_table(const std::string& name) {
    return cluster_.await_result<TableDescriptor>(
        [&](auto on_done) { get_catalog(4).read_table("shop", name, on_done); });
  }

  KeyspaceDescriptor read_keyspace() {
    const auto keyspace = cluster_.await_result<KeyspacePointer>(
        [&](auto on_done) { get_catalog(4).load_keyspace("shop", Freshness::kStrong, on_done); });
    return keyspace.value()->descriptor;
  }

  // Returns the names on all pages of `list`, which is called with a cursor and a callback.
  template <typename Descriptor, typename List>
  std::vector<std::string> list_names(List list) {
    std::vector<std::string> names;
    std::string cursor;
    do {
      const auto page = cluster_.await_result<Page<Descriptor>>([&](auto on_done) { list(cursor, on_done); });
      for (const Descriptor& descriptor : page.value().descriptors) names.push_back(descriptor.name());
      cursor = page->next_cursor;
    } while (!cursor.empty());
    return names;
  }

  std::vector<std::string> list_tables(Fallback fallback = Fallback::kNone) {
    return list_names<TableDescriptor>([&](const std::string& cursor, auto on_done) {
      get_catalog(3).list_tables("shop", cursor, on_done, fallback);
    });
  }

 private:
  std::deque<Result> results_;
  StatementPointer statement_;
  FakeCluster cluster_;
};

}  // namespace tidemark::catalog
