#pragma once

#include <functional>
#include <memory>
#include <string>

#include "catalog/environment.h"
#include "catalog/paxos/retired_ranges.h"

namespace tidemark::catalog {

struct ScannedRegister {
  RegisterRow row;                 // Revision 0 if nothing is published.
  uint64_t promised_revision = 0;  // Zero without an acceptor row, and in a scan without a partition.
};

// Scans the registers of a local replica at a cost that follows the live names (journal/dropped-names.md). It omits
// the retired registers: those whose descriptor is absent, that have no open proposal, and that no cache can hold.
// It remembers their ranges, and does not read those again.
class RegisterScanner {
 public:
  // Returns false to end the page after this register.
  using Visitor = std::function<bool(ScannedRegister)>;
  // The cursor of the next page, which is empty after the last one. A page may have no register.
  using CursorCallback = Callback<absl::StatusOr<std::string>>;

  // `environment` and the scanner must outlive the scheduler's last task.
  explicit RegisterScanner(const Environment& environment) : environment_(environment) {}

  // Visits the registers from scan.cursor on, in ascending order, within a bounded amount of work.
  void scan_registers(replication::LocalReplica& replica, RegisterScan scan, Visitor visit_register,
                      CursorCallback on_done);

  // As RegisterClient::list_registers. Before format 6 no register is omitted, since acceptors of release 0.6 list all.
  void list_registers(replication::LocalReplica& replica, const RegisterScan& scan, PageCallback on_done);

 private:
  class Scan;

  // Finds the remaining ranges of a scan that has reached its bound, so that its next pages are cheap.
  void finish_in_background(replication::LocalReplica& replica, RegisterScan scan);

  const Environment& environment_;
  std::shared_ptr<RetiredRanges> ranges_;  // Null until a scan meets many, since observing the store costs each write.
  bool has_background_scan_ = false;
};

}  // namespace tidemark::catalog
