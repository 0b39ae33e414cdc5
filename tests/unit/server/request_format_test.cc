#include <gtest/gtest.h>

#include "server/admin/http_client.h"
#include "server/admin/request_guard.h"

namespace tidemark::server {
namespace {

unsigned get_status_code(const HttpRequest& request, format::FormatVersion active_format) {
  return check_request_format(request, active_format).value_or(HttpResponse{}).status_code;
}

// F30.
TEST(RequestFormatTest, ProgramBelowTheActiveFormatIsRefused) {
  EXPECT_EQ(get_status_code({.path = "/v1/restore/schema", .newest_format = "6"}, format::kFormat6), 200);
  EXPECT_EQ(get_status_code({.path = "/v1/restore/schema", .newest_format = "6"}, format::kFormat6 + 1),
            kUpgradeRequired);
  EXPECT_EQ(get_status_code({.path = "/v1/restore/schema"}, format::kFormat5), 200);
  EXPECT_EQ(get_status_code({.path = "/v1/restore/schema"}, format::kFormat6), kUpgradeRequired);
  EXPECT_EQ(get_status_code({.path = "/v1/status"}, format::kFormat6), 200);
}

TEST(RequestFormatTest, SchemaReadOfRelease05IsRefusedInFormat5) {
  HttpRequest request{.path = "/v1/backup/schema", .body = R"({"shard":0,"max_removal_micros":"0"})"};
  EXPECT_EQ(get_status_code(request, format::kFormat5), kUpgradeRequired);
  request.body = R"({"shard":0,"max_removal_micros":"0","lists_unfinished_drops":false})";
  EXPECT_EQ(get_status_code(request, format::kFormat5), 200);
}

}  // namespace
}  // namespace tidemark::server
