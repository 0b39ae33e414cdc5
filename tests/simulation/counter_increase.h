#pragma once

#include <algorithm>
#include <string_view>

#include "base/check.h"
#include "base/counter.h"

namespace tidemark::simulation {

// What all simulated nodes have added to one Counter since this object was created.
class CounterIncrease {
 public:
  explicit CounterIncrease(std::string_view name) : counter_(find_counter(name)) {}

  [[nodiscard]] uint64_t get_count() const { return counter_.get_value() - initial_value_; }

 private:
  static const Counter& find_counter(std::string_view name) {
    const auto found = std::ranges::find(Counter::list_counters(), name, &Counter::get_name);
    TIDEMARK_CHECK(found != Counter::list_counters().end(), "no counter has name={}", name);
    return **found;
  }

  const Counter& counter_;
  const uint64_t initial_value_ = counter_.get_value();
};

}  // namespace tidemark::simulation
