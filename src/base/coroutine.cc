#include "base/coroutine.h"

namespace tidemark {

void internal::Promise::resume_chain() {
  Promise* const chain_root = root;
  for (Promise* frame = this; frame != nullptr; frame = frame->parent) {
    if (frame->parent != nullptr) prefetch_frame(frame->parent);
    frame->handle.resume();
    if (chain_root->is_abandoned) break;
    if (!frame->handle.done()) return;
  }
  chain_root->handle.destroy();
}

void start_coroutine(Coroutine<> coroutine) { std::exchange(coroutine.promise_, nullptr)->resume_chain(); }

void CallbackGroup::release_waiter() {
  internal::Promise* const waiter = std::exchange(waiter_, nullptr);
  is_abandoned_ ? waiter->root->handle.destroy() : waiter->resume_chain();
}

}  // namespace tidemark
