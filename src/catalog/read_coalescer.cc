#include "catalog/read_coalescer.h"

namespace tidemark::catalog {

void ReadCoalescer::read_register(const RegisterKey& key, replication::ReadLevel level, Waiter waiter) {
  const ReadKey read_key{key, level};
  const auto [iterator, is_new] = reads_.try_emplace(read_key);
  Waiters& waiters = iterator->second;
  (is_new || level == replication::ReadLevel::kLocal ? waiters.running : waiters.next).push_back(std::move(waiter));
  if (is_new) start_read(read_key);
}

void ReadCoalescer::start_read(const ReadKey& read_key) {
  on_read_start_(read_key.first);
  const MonotonicTime start_time = client_.get_scheduler().get_time();
  client_.read_register(
      read_key.first, read_key.second, [this, read_key, start_time](const absl::StatusOr<RegisterRecord>& record) {
        Waiters& waiters = reads_.at(read_key);
        std::vector<Waiter> finished = std::exchange(waiters.running, std::exchange(waiters.next, {}));
        if (waiters.running.empty()) {
          reads_.erase(read_key);
        } else {
          start_read(read_key);
        }
        for (Waiter& waiter : finished) waiter(record, start_time);
      });
}

}  // namespace tidemark::catalog
