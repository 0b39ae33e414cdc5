// The schema of an export, and the stores whose rows it describes.
#pragma once

#include <list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "backup/backup.pb.h"
#include "cli/recover/export_table.h"
#include "server/recovery/surviving_catalog.h"

namespace tidemark::cli {

struct ExportedCatalog {
  server::CopyCatalog catalog;
  bool is_replaced = false;                               // The copy knows that the shard has continued without it.
  std::map<StoreName, std::set<uint32_t>> attribute_ids;  // Of the cells that have a value, row markers included.
};

class ExportSchema {
 public:
  // The first source of descriptors is `copies`, which must outlive the object. No role is taken.
  explicit ExportSchema(const std::vector<ExportedCatalog>& copies);

  // Each table comes from the earliest source that describes the most of its values.
  void add_source(backup::Schema source);

  // `copy` is a current one of the cluster. It shows which definition copies precede the recoveries of its keyspaces.
  void add_cluster_history(const server::CopyCatalog& copy);

  // Selects the tables from the sources so far. Where two keyspaces or tables have one name, that with rows in a
  // replaced copy keeps it, and the other is renamed.
  void select_tables();

  // The remaining methods describe the last selection.
  [[nodiscard]] const backup::Schema& get_schema() const { return schema_; }
  [[nodiscard]] const std::vector<std::string>& get_renaming_notes() const { return renaming_notes_; }

  // Whether the cluster's schema or history may improve the selection.
  [[nodiscard]] bool needs_cluster() const;

  // The stores of `copy` that the schema describes, in ascending order.
  [[nodiscard]] std::vector<backup::Store> select_stores(const ExportedCatalog& copy) const;

  // By table id: why a restore would not return all values that `copy` has of the table.
  [[nodiscard]] std::map<uint64_t, std::string> list_losses(const ExportedCatalog& copy) const;

 private:
  struct Source {
    backup::Schema schema;
    const ExportedCatalog* copy = nullptr;                // If `schema` is that of an exported copy.
    std::map<uint64_t, catalog::RegisterRecord> records;  // Then by keyspace id.
  };
  struct Table : ExportTable {
    const Source* source = nullptr;
    const catalog::KeyspaceDescriptor* source_keyspace = nullptr;
    size_t defect_count = 0;
    bool has_clustering_scales = false;
  };
  struct StoredTable {
    bool has_replaced_rows = false;
    uint32_t generation = 0;  // Of those rows.
    std::set<uint32_t> attribute_ids;
    std::vector<const ExportedCatalog*> copies;  // Those with rows; only the replaced ones, if there are any.
  };

  [[nodiscard]] bool is_included(const Source& source, const catalog::TableDescriptor& table, uint64_t revision) const;
  [[nodiscard]] Table make_table(const Source& source, const catalog::KeyspaceDescriptor& keyspace,
                                 const catalog::TableDescriptor& descriptor) const;
  [[nodiscard]] std::vector<Table> list_best_tables() const;
  [[nodiscard]] bool is_exported(const ExportedCatalog& copy, const backup::Store& store) const;
  void rename_duplicates();

  const std::vector<ExportedCatalog>& copies_;
  bool has_replaced_copy_ = false;
  std::map<uint64_t, StoredTable> stored_tables_;  // By id.
  // By object id, revision and subject.
  std::map<std::tuple<uint64_t, uint64_t, std::string>, catalog::DefinitionCopy> definitions_;
  std::list<Source> sources_;
  std::map<uint64_t, catalog::RegisterRecord> cluster_records_;  // By keyspace id.
  std::set<std::pair<uint64_t, uint64_t>> cluster_definitions_;  // Object ids and revisions.

  std::map<uint64_t, Table> tables_;  // By id.
  backup::Schema schema_;
  std::vector<std::string> renaming_notes_;
};

}  // namespace tidemark::cli
