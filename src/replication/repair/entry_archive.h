#pragma once

#include <memory>

#include "base/check.h"
#include "replication/repair/backlog.h"
#include "replication/repair/log_index.h"

namespace tidemark::replication {

// Where a replica finds the past entries of one stream for a lagging peer.
class EntryArchive {
 public:
  [[nodiscard]] LogIndex& get_log_index() { return log_index_; }
  [[nodiscard]] const LogIndex& get_log_index() const { return log_index_; }

  // Null unless a peer lags.
  [[nodiscard]] const std::shared_ptr<Backlog>& get_backlog() const { return backlog_; }
  [[nodiscard]] SequenceRange get_backlog_run() const { return backlog_ ? backlog_->get_first_run() : SequenceRange{}; }

  void attach_backlog(std::shared_ptr<Backlog> backlog) {
    TIDEMARK_CHECK(backlog_ == nullptr, "the stream already has a backlog");
    backlog_ = std::move(backlog);
  }
  void discard_backlog() {
    if (backlog_) std::exchange(backlog_, nullptr)->release_through(UINT64_MAX);
  }

 private:
  std::shared_ptr<Backlog> backlog_;
  LogIndex log_index_;
};

}  // namespace tidemark::replication
