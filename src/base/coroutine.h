// Coroutines for code that waits for the callbacks of one event loop. Not thread-safe.
//
// A started coroutine and the coroutines that it awaits form a chain, which is owned by the callbacks that it waits
// for. If one of them is destroyed without being called, as when the loop stops, the chain is destroyed without
// resuming.
//
// g++ 12 miscompiles most expressions around `co_await`, so scripts/check_coroutines.py permits only statements like
// these, in which only the body of a `[&]` lambda has braces, `?`, `&&` or `||`:
//
//   co_await sleep_for(scheduler, delay);
//   const ReadResult result = co_await await_callback<ReadResult>([&](auto on_done) { read(std::move(on_done)); });
//   TIDEMARK_CO_RETURN_IF_ERROR(co_await refresh_plans());
//   co_return co_await write_rows(result.rows);
#pragma once

#include <array>
#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/scheduler.h"
#include "base/status_macros.h"

namespace tidemark {
namespace internal {

// Frames call each other's resume(), because symmetric transfer is a tail call only in optimized builds. The depth of
// the stack is therefore that of the chain, however many coroutines finish without suspending.
struct Promise {
  // Otherwise g++ 12 frees a frame without its size, which bypasses the ObjectCache.
  static void* operator new(size_t size_bytes) { return ::operator new(size_bytes); }
  static void operator delete(void* frame, size_t size_bytes) {
    std::allocator<char>().deallocate(static_cast<char*>(frame), size_bytes);
  }

  static std::suspend_always initial_suspend() noexcept { return {}; }
  static std::suspend_always final_suspend() noexcept { return {}; }
  [[noreturn]] static void unhandled_exception() noexcept { std::terminate(); }

  // Resumes this frame, and each parent whose child has finished. Destroys a finished or abandoned chain.
  void resume_chain();

  std::coroutine_handle<> handle;
  Promise* parent = nullptr;
  Promise* root = this;
  bool is_abandoned = false;  // Set in the root if the chain has suspended for a callback that no longer exists.
};

template <typename Result>
struct ResultPromise : Promise {
  void return_value(Result&& value) { result.emplace(std::move(value)); }
  void return_value(const Result& value) { result.emplace(value); }
  Result take_result() { return *std::move(result); }

  std::optional<Result> result;
};

template <>
struct ResultPromise<void> : Promise {
  void return_void() {}
  void take_result() {}
};

}  // namespace internal

// The return type of a coroutine, which starts when it is awaited or passed to start_coroutine. Its reference
// parameters and `this` must stay valid until it ends, which they do if it is called and awaited in one statement.
template <typename Result = void>
class [[nodiscard]] Coroutine {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): the compiler looks up this name.
  struct promise_type : internal::ResultPromise<Result> {
    Coroutine get_return_object() {
      this->handle = std::coroutine_handle<promise_type>::from_promise(*this);
      return Coroutine(this);
    }
  };

  Coroutine(Coroutine&& other) noexcept : promise_(std::exchange(other.promise_, nullptr)) {}
  ~Coroutine() {
    if (promise_ != nullptr) promise_->handle.destroy();
  }

  [[nodiscard]] bool await_ready() const noexcept { return false; }
  template <typename Parent>
  bool await_suspend(std::coroutine_handle<Parent> parent) {
    promise_->parent = &parent.promise();
    promise_->root = parent.promise().root;
    promise_->handle.resume();
    return !promise_->handle.done();
  }
  Result await_resume() { return promise_->take_result(); }

 private:
  friend void start_coroutine(Coroutine<> coroutine);

  explicit Coroutine(promise_type* promise) : promise_(promise) {}

  promise_type* promise_;
};

// Runs `coroutine` up to its first suspension.
void start_coroutine(Coroutine<> coroutine);

namespace internal {

template <typename Result, typename Handler>
Coroutine<> forward_result(Coroutine<Result> coroutine, Handler on_done) {
  // A local variable is destroyed before `on_done`, which may own what the coroutine refers to.
  Coroutine<Result> owned = std::move(coroutine);
  if constexpr (std::is_void_v<Result>) {
    co_await Coroutine<Result>(std::move(owned));
    on_done();
  } else {
    Result result = co_await Coroutine<Result>(std::move(owned));
    on_done(std::move(result));
  }
}

}  // namespace internal

// Also passes the result to `on_done`, possibly inside the call.
template <typename Result, typename Handler>
void start_coroutine(Coroutine<Result> coroutine, Handler on_done) {
  start_coroutine(internal::forward_result(std::move(coroutine), std::move(on_done)));
}

// Lets a coroutine wait for concurrent operations, which may finish inside the call that starts them. The coroutine
// must await wait_for_all() before it awaits anything else or returns, and may then use the group again.
class CallbackGroup {
 public:
  CallbackGroup() = default;
  CallbackGroup(const CallbackGroup&) = delete;
  CallbackGroup& operator=(const CallbackGroup&) = delete;
  ~CallbackGroup() { TIDEMARK_CHECK(pending_count_ == 0, "{} callbacks outlive their group", pending_count_); }

  // Returns a move-only callback for one call, which passes its arguments to `handler`. The local variables of the
  // coroutine stay valid for `handler`.
  template <typename Handler>
  [[nodiscard]] auto make_callback(Handler handler) {
    return [member = Member(*this), handler = std::move(handler)](auto&&... arguments) mutable {
      member.prefetch_chain();
      handler(std::forward<decltype(arguments)>(arguments)...);
      member.finish_operation();
    };
  }

  struct Awaiter {
    [[nodiscard]] bool await_ready() const noexcept { return group->pending_count_ == 0 && !group->is_abandoned_; }
    template <typename Waiter>
    void await_suspend(std::coroutine_handle<Waiter> waiter) const {
      group->set_waiter(waiter.promise());
    }
    void await_resume() const noexcept {}

    CallbackGroup* group;
  };
  [[nodiscard]] Awaiter wait_for_all() { return {this}; }
  [[nodiscard]] bool has_waiter() const { return waiter_ != nullptr; }

 private:
  class Member {
   public:
    explicit Member(CallbackGroup& group) : group_(&group) { ++group.pending_count_; }
    Member(Member&& other) noexcept : group_(std::exchange(other.group_, nullptr)) {}
    ~Member() {
      if (group_ != nullptr) group_->remove_member(/*is_called=*/false);
    }
    void prefetch_chain() const {
      if (group_->waiter_ != nullptr) group_->prefetch_chain();
    }
    void finish_operation() { std::exchange(group_, nullptr)->remove_member(/*is_called=*/true); }

   private:
    CallbackGroup* group_;
  };

  void remove_member(bool is_called) {
    is_abandoned_ |= !is_called;
    if (--pending_count_ == 0 && waiter_ != nullptr) release_waiter();
  }
  void set_waiter(internal::Promise& waiter);
  // With thousands of requests in flight, the frames have left the processor's cache during their wait.
  void prefetch_chain() const;
  void release_waiter();

  internal::Promise* waiter_ = nullptr;
  uint32_t pending_count_ = 0;
  bool is_abandoned_ = false;
  // The nearest ancestors of waiter_, up to the first null. Following their links would miss the cache in series.
  std::array<const internal::Promise*, 4> ancestors_;  // NOLINT(cppcoreguidelines-pro-type-member-init)
};

namespace internal {

template <typename Result>
class [[nodiscard]] CallbackAwaiter {
 public:
  template <typename Starter>
  explicit CallbackAwaiter(const Starter& start_operation) {
    start_operation(
        group_.make_callback([this](auto&&... result) { result_.emplace(std::forward<decltype(result)>(result)...); }));
  }

  [[nodiscard]] bool await_ready() { return group_.wait_for_all().await_ready(); }
  template <typename Waiter>
  void await_suspend(std::coroutine_handle<Waiter> waiter) {
    group_.wait_for_all().await_suspend(waiter);
  }
  Result await_resume() { return static_cast<Result>(*std::move(result_)); }

 private:
  CallbackGroup group_;
  std::optional<std::conditional_t<std::is_void_v<Result>, bool, Result>> result_;
};

}  // namespace internal

// Calls `start_operation` with a callback that takes a `Result`. Awaiting the return value yields that result.
template <typename Result = void, typename Starter>
internal::CallbackAwaiter<Result> await_callback(const Starter& start_operation) {
  static_assert(std::is_trivially_copyable_v<Starter>, "g++ 12 destroys captured objects twice; capture with [&]");
  return internal::CallbackAwaiter<Result>(start_operation);
}

inline auto sleep_for(Scheduler& scheduler, Duration delay) {
  return await_callback([&](Task on_done) { scheduler.schedule_task(delay, std::move(on_done)); });
}

}  // namespace tidemark

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
// As the macros of status_macros.h, for a coroutine.
#define TIDEMARK_CO_RETURN_IF_ERROR(expression)           \
  do {                                                    \
    absl::Status returned_status = expression;            \
    if (!returned_status.ok()) co_return returned_status; \
  } while (false)

#define TIDEMARK_CO_ASSIGN_OR_RETURN(target, expression)        \
  auto TIDEMARK_CONCATENATE(result_, __LINE__) = expression;    \
  if (!TIDEMARK_CONCATENATE(result_, __LINE__).ok()) {          \
    co_return TIDEMARK_CONCATENATE(result_, __LINE__).status(); \
  }                                                             \
  target = *std::move(TIDEMARK_CONCATENATE(result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
