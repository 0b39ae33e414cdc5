#pragma once

#include <optional>

#include "replication/replica/replica_state.h"

namespace tidemark::replication {

class Sealer {
 public:
  // Seals the stream of the peer in `region` together with the third replica, and reports a position of that stream.
  // The entries up to it are committed. No later entry with a version up to `version_micros` ever takes effect, unless
  // it is a batch part. Reports nullopt if there is no such seal within Options::request_timeout, or if this replica
  // cannot seal. May call `on_done` inside the call.
  void seal_stream(RegionIndex /*region*/, ClockMicros /*version_micros*/, Callback<std::optional<Sequence>> on_done) {
    on_done(std::nullopt);
  }
};

}  // namespace tidemark::replication
