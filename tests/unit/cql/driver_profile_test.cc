#include "cql/session/driver_profile.h"

#include <gtest/gtest.h>

#include "cql/session/session.h"

namespace tidemark::cql {
namespace {

TEST(DriverProfileTest, ComparesVersionsNumerically) {
  EXPECT_FALSE(find_driver_profile("DataStax Python Driver", "3.9.0").accepts_empty_pages);
  EXPECT_TRUE(find_driver_profile("DataStax Python Driver", "3.26.0").accepts_empty_pages);
  EXPECT_TRUE(find_driver_profile("DataStax Python Driver", "").is_login_error_final);
}

TEST(DriverProfileTest, DoesNotTakeJavaScriptForJava) {
  EXPECT_EQ(find_driver_profile("Apache Cassandra Java Driver", "4.19.0").drain_admission, Admission::kRedirect);
  EXPECT_EQ(find_driver_profile("JavaScript", "1.0").drain_admission, Admission::kRefuse);
}

TEST(DriverProfileTest, AssumesFixedMetadataOnlyWithoutNameOrForGocql) {
  EXPECT_TRUE(find_driver_profile("", "").is_result_metadata_fixed);
  EXPECT_TRUE(find_driver_profile("github.com/gocql/gocql", "v1.7.0").is_result_metadata_fixed);
  EXPECT_FALSE(find_driver_profile("DataStax Node.js Driver", "4.8.0").is_result_metadata_fixed);
}

}  // namespace
}  // namespace tidemark::cql
