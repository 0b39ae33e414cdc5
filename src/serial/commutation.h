#pragma once

#include <cstdint>

#include "base/ids.h"

namespace tidemark::serial {

// Tells which higher list edits need not read the changes of a list edit.
struct Commutation {
  uint32_t class_id = 0;       // Those of the same nonzero class,
  ClockMicros end_micros = 0;  // and below this clock reading unless it is zero.

  [[nodiscard]] bool commutes_with(uint32_t higher_class_id, ClockMicros higher_micros) const {
    return class_id != 0 && class_id == higher_class_id && (end_micros == 0 || higher_micros < end_micros);
  }
  // For a comparison in which either version is uncertain. Zero if the versions matter.
  [[nodiscard]] uint32_t get_unlimited_class() const { return end_micros == 0 ? class_id : 0; }

  bool operator==(const Commutation&) const = default;
};

// `message` is a Reservation or a Barrier.
template <typename Message>
Commutation decode_commutation(const Message& message) {
  return {message.commutation_class(), message.commutation_end_micros()};
}

template <typename Message>
void encode_commutation(const Commutation& commutation, Message& message) {
  message.set_commutation_class(commutation.class_id);
  message.set_commutation_end_micros(commutation.end_micros);
}

}  // namespace tidemark::serial
