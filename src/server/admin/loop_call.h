#pragma once

#include <future>
#include <type_traits>
#include <utility>

#include "net/event_loop.h"

// How admin threads use objects that belong to an event loop. The loop's thread must be running.
namespace tidemark::server {

template <typename Result>
Callback<Result> make_promise_callback(std::promise<Result> promise) {
  return [promise = std::move(promise)](Result result) mutable { promise.set_value(std::move(result)); };
}

// Runs `start` on `loop` with a Callback<Result>, which completes the future.
template <typename Result, typename Start>
std::future<Result> start_on_loop(net::EventLoop& loop, Start start) {
  std::promise<Result> promise;
  std::future<Result> future = promise.get_future();
  loop.post_task([start = std::move(start), on_done = make_promise_callback(std::move(promise))]() mutable {
    start(std::move(on_done));
  });
  return future;
}

template <typename Result, typename Start>
Result wait_for_callback(net::EventLoop& loop, Start start) {
  return start_on_loop<Result>(loop, std::move(start)).get();
}

// Runs `function` on `loop` and returns a copy of its result.
template <typename Function>
auto call_on_loop(net::EventLoop& loop, Function function) {
  std::decay_t<std::invoke_result_t<Function>> result;
  loop.run_task_and_wait([&] { result = function(); });
  return result;
}

}  // namespace tidemark::server
