#include "cql/session/list_sequencer.h"

#include <algorithm>
#include <utility>

namespace tidemark::cql {
namespace {

bool has_dependency(const ListAccesses& accesses, const ListAccesses& earlier_accesses) {
  return std::ranges::any_of(accesses, [&](const ListAccess& access) {
    return std::ranges::any_of(earlier_accesses, [&](const ListAccess& earlier) { return access.depends_on(earlier); });
  });
}

}  // namespace

ListSequencer::RequestId ListSequencer::add_request() {
  requests_.emplace_hint(requests_.end(), next_request_id_, Request{});
  return next_request_id_++;
}

void ListSequencer::remove_request(RequestId request_id) {
  const auto node = requests_.extract(request_id);
  if (node.empty()) return;
  if (node.mapped().is_edit) --edit_count_;
  for (Task& waiter : node.mapped().waiters) waiter();
}

void ListSequencer::mark_write_submitted(RequestId request_id) {
  const auto position = requests_.find(request_id);
  if (position == requests_.end()) return;
  Request& request = position->second;
  if (!request.accesses || !std::exchange(request.is_edit, false)) return;
  --edit_count_;
  for (ListAccess& access : *request.accesses) access.kind = ListAccess::Kind::kSubmittedWrite;
  for (Task& waiter : std::exchange(request.waiters, {})) waiter();
}

bool ListSequencer::try_start_accesses(RequestId request_id, const ListAccesses& accesses, Task on_change) {
  const auto position = requests_.find(request_id);
  if (position == requests_.end()) return true;
  Request& request = position->second;
  if (!request.accesses) {
    request.accesses = accesses;
    request.is_edit = std::ranges::any_of(accesses, &ListAccess::reads_cells);
    if (request.is_edit) ++edit_count_;
    for (Task& waiter : std::exchange(request.waiters, {})) waiter();
  }
  if (edit_count_ == 0 || (!request.is_edit && std::ranges::none_of(accesses, &ListAccess::concerns_lists)))
    return true;
  const auto predecessor = std::find_if(std::make_reverse_iterator(position), requests_.rend(), [&](const auto& entry) {
    return entry.second.accesses ? has_dependency(accesses, *entry.second.accesses) : request.is_edit;
  });
  if (predecessor == requests_.rend()) return true;
  if (on_change) predecessor->second.waiters.push_back(std::move(on_change));
  return false;
}

}  // namespace tidemark::cql
