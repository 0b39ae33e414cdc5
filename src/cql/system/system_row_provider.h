#pragma once

#include <memory>

#include "catalog/catalog.h"
#include "coordination/database.h"
#include "cql/query/virtual_table.h"
#include "cql/query/work_scheduler.h"
#include "cql/session/topology.h"

namespace tidemark::cql {

// The rows of the system keyspaces as one role may see them, for the one request of `work`.
class SystemRowProvider final : public VirtualRowProvider {
 public:
  SystemRowProvider(catalog::Catalog& catalog, coordination::Database& database, WorkScheduler& work,
                    catalog::RolePointer role, std::shared_ptr<const Topology> topology)
      : catalog_(catalog), database_(database), work_(work), role_(std::move(role)), topology_(std::move(topology)) {}

  void read_virtual_rows(const VirtualRead& read, Callback<absl::StatusOr<VirtualRows>> on_done) override;

 private:
  catalog::Catalog& catalog_;
  coordination::Database& database_;
  WorkScheduler& work_;
  catalog::RolePointer role_;
  std::shared_ptr<const Topology> topology_;
};

// Whether a read of the system table `table_name` holds a page of the catalog.
bool lists_catalog(std::string_view table_name);

}  // namespace tidemark::cql
