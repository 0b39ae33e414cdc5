#include "cql/session/write_responder.h"

#include <utility>

#include "cql/session/client_request.h"

namespace tidemark::cql {
namespace {

// The state of this many requests fits the first level of the cache.
constexpr size_t kMaxBatchSize = 16;

}  // namespace

void WriteResponder::add_request(RequestPointer request) {
  requests_.push_back(std::move(request));
  if (requests_.size() == kMaxBatchSize) return send_results();
  if (std::exchange(has_deferred_task_, true)) return;
  scheduler_.defer_task([this] {
    has_deferred_task_ = false;
    send_results();
  });
}

void WriteResponder::send_results() {
  std::vector<RequestPointer> requests = std::exchange(requests_, {});
  for (const RequestPointer& request : requests) request->prefetch_order();
  for (const RequestPointer& request : requests) request->prefetch_neighbors();
  for (const RequestPointer& request : requests) request->send_response(Opcode::kResult, kVoidResultBody);
  requests.clear();
  if (requests_.empty()) requests_ = std::move(requests);
}

}  // namespace tidemark::cql
