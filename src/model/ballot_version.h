// The Version::writer_id that distinguishes the changes of conditional writes from those of plain writes.
#pragma once

#include "model/version.h"

namespace tidemark {

// A plain write has these bits only with the highest node id and a loop index above 767.
inline constexpr uint64_t kBallotWriterBits = ~uint64_t{0} << 40;

constexpr uint64_t make_ballot_writer_id(uint64_t random_bits) { return kBallotWriterBits | random_bits | 1; }

constexpr bool is_ballot_version(const Version& version) { return version.writer_id >= kBallotWriterBits; }

}  // namespace tidemark
