#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace tidemark::format {

// Numbers a complete set of on-disk and wire encodings. Zero is not a format.
using FormatVersion = uint32_t;

// This binary's entry in releases.toml.
inline constexpr std::string_view kReleaseName = "0.7";
inline constexpr FormatVersion kOldestFormat = 1;
inline constexpr FormatVersion kNewestFormat = 6;

// Adds compact records, compressed transfers and the format flag of peer frames.
inline constexpr FormatVersion kCompactFormat = 2;

// Adds the intents and messages of logged batches.
inline constexpr FormatVersion kLoggedBatchFormat = 2;

// Adds the stored and wire encodings of release 0.4, which get_known_features lists.
inline constexpr FormatVersion kFormat3 = 3;

// Adds the stored and wire encodings of release 0.5, which get_known_features lists.
inline constexpr FormatVersion kFormat4 = 4;

// Adds the stored and wire encodings of release 0.6, which get_known_features lists.
inline constexpr FormatVersion kFormat5 = 5;

// Adds the stored and wire encodings of release 0.7, which get_known_features lists.
inline constexpr FormatVersion kFormat6 = 6;

// The oldest format that a cluster of this release may have active. Older formats are only decoded: their bytes survive
// finalization, and a member that has missed it writes them until it hears of it.
inline constexpr FormatVersion kOldestActiveFormat = kFormat5;

constexpr bool is_format_supported(FormatVersion format) { return format >= kOldestFormat && format <= kNewestFormat; }

// One encoding that a format introduced.
struct FeatureDefinition {
  std::string_view name;
  FormatVersion first_format = 0;
  std::string_view first_release;  // The oldest release that reads it.
  bool is_required = true;         // False if a binary that does not know the feature may still use the data.
};

// The features that this binary reads.
std::span<const FeatureDefinition> get_known_features();

// The oldest release that reads `format`, which must be supported.
std::string_view get_first_release(FormatVersion format);

}  // namespace tidemark::format
