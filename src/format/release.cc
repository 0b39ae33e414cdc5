#include "format/release.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace tidemark::format {

std::span<const FeatureDefinition> get_known_features() {
  static constexpr std::array kFeatures{
      FeatureDefinition{.name = "segmented_log", .first_format = 1, .first_release = "0.1"},
      FeatureDefinition{.name = "lifecycle_journal", .first_format = 1, .first_release = "0.1"},
      FeatureDefinition{.name = "plain_records", .first_format = 1, .first_release = "0.1"},
      FeatureDefinition{.name = "compact_records", .first_format = kCompactFormat, .first_release = "0.2"},
      FeatureDefinition{.name = "compressed_transfers", .first_format = kCompactFormat, .first_release = "0.2"},
      FeatureDefinition{.name = "frame_format_flag", .first_format = kCompactFormat, .first_release = "0.2"},
      FeatureDefinition{.name = "batch_intents", .first_format = kLoggedBatchFormat, .first_release = "0.2"},
      FeatureDefinition{.name = "decimal_scales", .first_format = kCompactFormat, .first_release = "0.2"},
      FeatureDefinition{.name = "parallel_writes", .first_format = kFormat3, .first_release = "0.4"},
      FeatureDefinition{.name = "imports", .first_format = kFormat3, .first_release = "0.4"},
      FeatureDefinition{.name = "split_records", .first_format = kFormat3, .first_release = "0.4"},
      FeatureDefinition{.name = "conditional_writes", .first_format = kFormat3, .first_release = "0.4"},
      FeatureDefinition{.name = "schema_floors", .first_format = kFormat3, .first_release = "0.4"},
      FeatureDefinition{.name = "extended_frame_types", .first_format = kFormat4, .first_release = "0.5"},
      FeatureDefinition{.name = "fragment_version_bounds", .first_format = kFormat4, .first_release = "0.5"},
      FeatureDefinition{.name = "hashed_attribute_ids", .first_format = kFormat4, .first_release = "0.5"},
      FeatureDefinition{.name = "racks", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "stream_seals", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "regional_quotas", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "restore_role_history", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "cassandra_conversions", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "uncalibrated_timestamps", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "repeated_attempts", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "keyspace_history", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "lease_witnesses", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "write_barriers", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "secondary_indexes", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "counters", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "explicit_timestamps", .first_format = kFormat5, .first_release = "0.6"},
      FeatureDefinition{.name = "regional_probes", .first_format = kFormat6, .first_release = "0.7"},
      FeatureDefinition{.name = "retry_checks", .first_format = kFormat6, .first_release = "0.7"},
      FeatureDefinition{.name = "floor_surveys", .first_format = kFormat6, .first_release = "0.7"},
      FeatureDefinition{.name = "ttl_starts", .first_format = kFormat6, .first_release = "0.7"},
      FeatureDefinition{.name = "idle_queries", .first_format = kFormat6, .first_release = "0.7"},
      FeatureDefinition{.name = "running_sums", .first_format = kFormat6, .first_release = "0.7"},
      FeatureDefinition{.name = "movable_batch_parts", .first_format = kFormat6, .first_release = "0.7"},
  };
  return kFeatures;
}

std::string_view get_first_release(FormatVersion format) {
  const auto features = get_known_features();
  const auto feature = std::find_if(features.begin(), features.end(),
                                    [format](const FeatureDefinition& entry) { return entry.first_format == format; });
  TIDEMARK_CHECK(feature != features.end(), "format={} has no feature", format);
  return feature->first_release;
}

}  // namespace tidemark::format
