#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/descriptors.pb.h"
#include "model/store_name.h"

namespace tidemark::simulation {

// Checks every table descriptor that any node returns against all others (P3). Throws Violation.
class CatalogHistory {
 public:
  // Returns a definition that differs from all earlier ones, and remembers it.
  catalog::TableDescriptor propose_table(const std::string& keyspace_name, const std::string& table_name,
                                         size_t attribute_count);

  // Requires one descriptor per revision, one table per generation and per definition, the complete proposed attribute
  // list, and attribute lists that only grow.
  void record_table(uint64_t revision, const catalog::TableDescriptor& table);

  // Returns the recorded revisions of `latest` that lack one of its attributes.
  [[nodiscard]] std::vector<uint64_t> list_outdated_revisions(const catalog::TableDescriptor& latest) const;

  [[nodiscard]] const std::set<StoreName>& get_store_names() const { return store_names_; }

 private:
  using Name = std::string;  // "keyspace.table"

  void check_growth(uint64_t revision, const catalog::TableDescriptor& table);

  std::map<std::string, catalog::TableDescriptor> definitions_;  // By the comment that identifies each.
  std::map<std::string, uint64_t> definition_table_ids_;
  std::map<std::pair<Name, uint64_t>, std::string> revision_bytes_;
  std::map<std::pair<Name, uint32_t>, uint64_t> generation_table_ids_;
  std::map<uint64_t, std::map<uint64_t, catalog::TableDescriptor>> table_revisions_;
  std::set<StoreName> store_names_;
};

}  // namespace tidemark::simulation
