#include "catalog/paxos/record_counter.h"

#include <algorithm>

namespace tidemark::catalog {
namespace {

constexpr Duration kBoundLifetime = std::chrono::seconds(10);

}  // namespace

void RecordCounter::reserve_name(replication::LocalReplica& replica, const RegisterKey& key, uint32_t max_count,
                                 Callback<absl::StatusOr<bool>> on_done) {
  const auto [iterator, is_new] = partitions_.try_emplace(key.partition);
  if (is_new) schedule_expiry(key.partition);
  Partition& partition = iterator->second;
  if (partition.waiters.empty() && partition.count_bound && *partition.count_bound < max_count) {
    ++*partition.count_bound;
    partition.reserved_names.insert(key.name);
    return on_done(true);
  }
  partition.waiters.push_back({key.name, max_count, std::move(on_done)});
  if (partition.waiters.size() > 1) return;
  start_count(&replica, key);
}

void RecordCounter::release_name(const RegisterKey& key) {
  std::multiset<std::string>& names = partitions_.at(key.partition).reserved_names;
  names.erase(names.find(key.name));
}

void RecordCounter::start_count(replication::LocalReplica* replica, const RegisterKey& key) {
  const std::multiset<std::string>& names = partitions_.at(key.partition).reserved_names;
  count_rows(replica, {.shard_id = get_register_shard(key), .partition = key.partition}, {names.begin(), names.end()});
}

void RecordCounter::count_rows(replication::LocalReplica* replica, RegisterScan scan, std::set<std::string> names) {
  auto handle_page = [this, replica, scan, names = std::move(names)](absl::StatusOr<RegisterPage> page) mutable {
    const std::string partition_key = scan.partition.value_or("");
    if (!page.ok()) return answer_waiters(partition_key, page.status());
    for (RegisterRow& row : page->rows) {
      if (row.record.is_counted()) names.insert(std::move(row.key.name));
    }
    scan.cursor = std::move(page->next_cursor);
    if (!scan.cursor.empty()) return count_rows(replica, std::move(scan), std::move(names));
    // The replica may lack an acknowledged drop.
    const std::vector<Waiter>& waiters = partitions_.at(partition_key).waiters;
    const auto may_exceed = [&](const Waiter& waiter) { return names.size() + waiters.size() > waiter.max_count; };
    if (replica != nullptr && std::ranges::any_of(waiters, may_exceed)) return start_count(nullptr, {partition_key});
    answer_waiters(partition_key, std::move(names));
  };
  if (replica == nullptr) return client_.list_registers(scan, replication::ReadLevel::kStrong, std::move(handle_page));
  scanner_.list_registers(*replica, scan, std::move(handle_page));
}

void RecordCounter::answer_waiters(const std::string& partition_key,
                                   const absl::StatusOr<std::set<std::string>>& names) {
  Partition& partition = partitions_.at(partition_key);
  std::vector<Waiter> waiters = std::exchange(partition.waiters, {});
  // The callbacks may reserve again, so they run after all decisions.
  std::vector<absl::StatusOr<bool>> answers(waiters.size(), false);
  size_t count = names.ok() ? names->size() : 0;
  for (size_t index = 0; index < waiters.size(); ++index) {
    if (!names.ok()) {
      answers[index] = names.status();
      continue;
    }
    if (!names->contains(waiters[index].name)) {
      if (count >= waiters[index].max_count) continue;
      ++count;
    }
    partition.reserved_names.insert(waiters[index].name);
    answers[index] = true;
  }
  if (names.ok()) partition.count_bound = count;
  for (size_t index = 0; index < waiters.size(); ++index) waiters[index].on_done(answers[index]);
}

void RecordCounter::schedule_expiry(const std::string& partition_key) {
  client_.get_scheduler().schedule_task(kBoundLifetime, [this, partition_key] {
    Partition& partition = partitions_.at(partition_key);
    if (partition.reserved_names.empty() && partition.waiters.empty()) {
      partitions_.erase(partition_key);
      return;
    }
    partition.count_bound.reset();
    schedule_expiry(partition_key);
  });
}

}  // namespace tidemark::catalog
