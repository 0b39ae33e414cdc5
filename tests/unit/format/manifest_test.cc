#include "format/manifest.h"

#include <gmock/gmock.h>

#include "format/format_gate.h"

namespace tidemark::format {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;

TEST(ManifestTest, RoundTripsAndAcceptsEverySupportedFormat) {
  for (FormatVersion format = kOldestFormat; format <= kNewestFormat; ++format) {
    const Manifest manifest = make_manifest(format);
    EXPECT_EQ(decode_manifest(encode_manifest(manifest)).value(), manifest);
    EXPECT_TRUE(check_manifest(manifest).ok());
  }
}

TEST(ManifestTest, RefusalNamesUnknownRequiredFeatureAndRelease) {
  Manifest manifest = make_manifest(kNewestFormat);
  manifest.features.push_back({.name = "future_rows", .first_release = "9.4", .is_required = true});
  const absl::Status status = check_manifest(manifest);
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(status.ToString(), AllOf(HasSubstr("future_rows"), HasSubstr("9.4")));
}

TEST(ManifestTest, RefusesLaterFormatWithoutUnknownFeature) {
  EXPECT_TRUE(absl::IsFailedPrecondition(check_manifest({.active_format = kNewestFormat + 1})));
}

TEST(ManifestTest, AcceptsAndPreservesUnknownIgnorableFeature) {
  const Feature feature{.name = "future_hints", .first_release = "9.4", .is_required = false};
  Manifest manifest = make_manifest(kOldestFormat);
  manifest.features.push_back(feature);
  EXPECT_TRUE(check_manifest(manifest).ok());
  EXPECT_THAT(upgrade_manifest(manifest, kNewestFormat).features, Contains(feature));
}

TEST(ManifestTest, IgnoresUnknownKeysAndByteOrderMark) {
  EXPECT_EQ(decode_manifest("\xEF\xBB\xBF{\"active_format\": 1,\r\n\"features\": [], \"future\": 1}").value(),
            Manifest{.active_format = 1});
}

TEST(ManifestTest, RejectsMalformedText) {
  for (const char* text : {"", "[]", R"({"active_format": 1})", R"({"active_format": 4294967297, "features": []})",
                           R"({"active_format": 1, "features": [{"name": "x"}]})"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(decode_manifest(text).status())) << text;
  }
}

TEST(FormatGateTest, EnablesOnlyFormatsUpToActiveOne) {
  const FormatGate gate(kOldestFormat);
  EXPECT_TRUE(gate.is_active(kOldestFormat));
  EXPECT_FALSE(gate.is_active(kOldestFormat + 1));
}

TEST(ManifestTest, NoFlippedBitRaisesTheFormatOrMakesItUnsupported) {
  for (FormatVersion format = kOldestFormat; format <= kNewestFormat; ++format) {
    ASSERT_TRUE(is_manifest_consistent(make_manifest(format)));
    const std::string intact_text = encode_manifest(make_manifest(format));
    for (size_t bit_index = 0; bit_index < intact_text.size() * 8; ++bit_index) {
      std::string text = intact_text;
      text[bit_index / 8] = static_cast<char>(text[bit_index / 8] ^ (1 << bit_index % 8));
      const absl::StatusOr<Manifest> manifest = decode_manifest(text);
      if (!manifest.ok() || !is_manifest_consistent(*manifest)) continue;
      EXPECT_LE(manifest->active_format, format) << text;
      EXPECT_TRUE(check_manifest(*manifest).ok()) << text;
    }
  }
}

}  // namespace
}  // namespace tidemark::format
