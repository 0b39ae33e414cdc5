#include "base/coroutine.h"

#include "base/prefetch.h"

namespace tidemark {

void internal::Promise::resume_chain() {
  Promise* const chain_root = root;
  for (Promise* frame = this; frame != nullptr; frame = frame->parent) {
    frame->handle.resume();
    if (chain_root->is_abandoned) break;
    if (!frame->handle.done()) return;
  }
  chain_root->handle.destroy();
}

void start_coroutine(Coroutine<> coroutine) { std::exchange(coroutine.promise_, nullptr)->resume_chain(); }

void CallbackGroup::set_waiter(internal::Promise& waiter) {
  waiter_ = &waiter;
  if (pending_count_ == 0) waiter.root->is_abandoned = true;
  const internal::Promise* frame = &waiter;
  for (const internal::Promise*& ancestor : ancestors_) {
    ancestor = frame = frame->parent;
    if (frame == nullptr) return;
  }
}

void CallbackGroup::prefetch_chain() const {
  constexpr size_t kTypicalFrameBytes = 448;
  prefetch_bytes(waiter_, kTypicalFrameBytes);
  for (const internal::Promise* ancestor : ancestors_) {
    if (ancestor == nullptr) return;
    prefetch_bytes(ancestor, kTypicalFrameBytes);
  }
}

void CallbackGroup::release_waiter() {
  internal::Promise* const waiter = std::exchange(waiter_, nullptr);
  is_abandoned_ ? waiter->root->handle.destroy() : waiter->resume_chain();
}

}  // namespace tidemark
