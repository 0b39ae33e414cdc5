#include "format/manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"

namespace tidemark::format {
namespace {

template <typename Features>
bool contains_feature(const Features& features, std::string_view name) {
  return std::any_of(features.begin(), features.end(), [&](const auto& feature) { return feature.name == name; });
}

}  // namespace

Manifest make_manifest(FormatVersion format) { return upgrade_manifest({}, format); }

Manifest upgrade_manifest(Manifest manifest, FormatVersion format) {
  TIDEMARK_CHECK(is_format_supported(format), "format={}", format);
  manifest.active_format = format;
  for (const FeatureDefinition& definition : get_known_features()) {
    if (definition.first_format > format || contains_feature(manifest.features, definition.name)) continue;
    manifest.features.push_back({.name = std::string(definition.name),
                                 .first_release = std::string(definition.first_release),
                                 .is_required = definition.is_required});
  }
  return manifest;
}

std::string encode_manifest(const Manifest& manifest) {
  nlohmann::json features = nlohmann::json::array();
  for (const Feature& feature : manifest.features) {
    features.push_back(
        {{"name", feature.name}, {"first_release", feature.first_release}, {"required", feature.is_required}});
  }
  return nlohmann::json{{"active_format", manifest.active_format}, {"features", features}}.dump(2) + "\n";
}

absl::StatusOr<Manifest> decode_manifest(std::string_view text) {
  try {
    const nlohmann::json document = nlohmann::json::parse(text);
    const nlohmann::json& active_format = document.at("active_format");
    if (!active_format.is_number_unsigned() || active_format.get<uint64_t>() > UINT32_MAX) {
      return absl::InvalidArgumentError("malformed format manifest: active_format is not a format number");
    }
    Manifest manifest{.active_format = active_format.get<FormatVersion>()};
    for (const nlohmann::json& feature : document.at("features")) {
      manifest.features.push_back({.name = feature.at("name").get<std::string>(),
                                   .first_release = feature.at("first_release").get<std::string>(),
                                   .is_required = feature.at("required").get<bool>()});
    }
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    return absl::InvalidArgumentError(fmt::format("malformed format manifest: {}", error.what()));
  }
}

FormatVersion get_required_format(const Manifest& manifest) {
  FormatVersion listed_format = 0;
  for (const FeatureDefinition& definition : get_known_features()) {
    if (contains_feature(manifest.features, definition.name))
      listed_format = std::max(listed_format, definition.first_format);
  }
  return listed_format;
}

Manifest remove_inactive_features(Manifest manifest) {
  for (const FeatureDefinition& definition : get_known_features()) {
    if (definition.first_format <= manifest.active_format) continue;
    std::erase_if(manifest.features, [&](const Feature& feature) { return feature.name == definition.name; });
  }
  return manifest;
}

bool is_manifest_consistent(const Manifest& manifest) {
  const FormatVersion listed_format = get_required_format(manifest);
  const auto is_missing = [&](const FeatureDefinition& definition) {
    return definition.first_format <= listed_format && !contains_feature(manifest.features, definition.name);
  };
  const auto is_unknown = [](const Feature& feature) { return !contains_feature(get_known_features(), feature.name); };
  if (manifest.active_format == 0 || std::ranges::any_of(get_known_features(), is_missing)) return false;
  if (manifest.active_format > kNewestFormat) return std::ranges::any_of(manifest.features, is_unknown);
  return manifest.active_format <= listed_format;
}

absl::Status check_manifest(const Manifest& manifest) {
  std::vector<std::string> problems;
  for (const Feature& feature : manifest.features) {
    if (!feature.is_required || contains_feature(get_known_features(), feature.name)) continue;
    problems.push_back(
        fmt::format("required feature \"{}\" needs release {} or later", feature.name, feature.first_release));
  }
  if (!is_format_supported(manifest.active_format)) {
    problems.push_back(fmt::format("format {} is outside the supported range {}-{}", manifest.active_format,
                                   kOldestFormat, kNewestFormat));
  }
  if (problems.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("release {} cannot read this format: {}", kReleaseName, fmt::join(problems, "; ")));
}

}  // namespace tidemark::format
