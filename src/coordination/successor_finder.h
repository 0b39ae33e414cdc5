#pragma once

#include <map>
#include <string>
#include <utility>

#include "batch/batch_writer.h"
#include "catalog/catalog.h"
#include "catalog/paxos/register_client.h"

namespace tidemark::coordination {

// Finds the stores that take the parts of logged batches after a truncation. Bound to one event loop, and must outlive
// its last task.
class SuccessorFinder {
 public:
  // Returns a table's store, and the time of the truncation that created it, or 0. The cache keeps both only in the
  // compiled schema.
  using GenerationReader = std::pair<StoreName, ClockMicros> (*)(const catalog::CachedTable& table);

  SuccessorFinder(catalog::RegisterClient registers, catalog::TableLookup& tables, GenerationReader read_generation)
      : registers_(registers), tables_(tables), read_generation_(read_generation) {}

  // As batch::SuccessorLookup. The catalog has no index by table id, so the first calls for a table share a scan of all
  // tables.
  void find_successor(const StoreName& store_name, const Version& version, batch::SuccessorCallback on_done);

 private:
  using TableName = std::pair<std::string, std::string>;  // The keyspace's and the table's.

  struct Request {
    StoreName store_name;
    Version version;
    batch::SuccessorCallback on_done;
  };

  void start_scan();
  void load_successor(const TableName& name, Request request);

  const catalog::RegisterClient registers_;
  catalog::TableLookup& tables_;
  const GenerationReader read_generation_;
  std::multimap<uint64_t, Request> waiting_requests_;  // By table id. They wait for the next scan.
  std::multimap<uint64_t, Request> scanned_requests_;  // Those whose tables the running scan has yet to find.
  bool is_scanning_ = false;
  std::map<uint64_t, TableName> table_names_;  // By table id, from earlier scans.
};

}  // namespace tidemark::coordination
