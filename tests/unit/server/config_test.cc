#include "server/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace tidemark::server {
namespace {

using testing::HasSubstr;

constexpr const char* kMinimalConfig = R"(node_id = 2
data_directory = "data"
[cluster]
name = "test"
regions = ["east", "west", "europe"]
members = [
{node_id = 1, region = "east", cql_address = "127.0.0.1:1", peer_address = "127.0.0.1:2", admin_address = "127.0.0.1:3"},
{node_id = 2, region = "west", cql_address = "127.0.0.2:1", peer_address = "127.0.0.2:2", admin_address = "127.0.0.2:3"},
{node_id = 3, region = "europe", cql_address = "[::1]:1", peer_address = "[::1]:2", admin_address = "[::1]:3"},
]
)";

constexpr const char* kAuthentication = "[authentication]\nsuperuser_name = 'root'\nsuperuser_password = 'secret'\n";
constexpr const char* kTls = "[tls]\nca_file = 'ca.pem'\ncertificate_file = '/n.pem'\nprivate_key_file = 'n.key'\n";
constexpr const char* kAdmin = "[admin]\ntoken = '0123456789abcdef'\n";

absl::StatusOr<Config> parse_text(const std::string& text) { return parse_config(text, "/etc/node.toml"); }

std::string get_error(const std::string& text) { return std::string(parse_text(text).status().message()); }

std::string replace_text(const std::string& old_text, const std::string& new_text) {
  return absl::StrReplaceAll(kMinimalConfig, {{old_text, new_text}});
}

TEST(ConfigTest, AppliesDefaults) {
  const Config config = parse_text(kMinimalConfig).value();
  EXPECT_EQ(config.data_directory, "/etc/data");
  EXPECT_EQ(config.peer_address, (Address{"127.0.0.2", 2}));
  EXPECT_GE(config.loop_count, 1);
  EXPECT_EQ(config.memory_limit_bytes, size_t{2} << 30);
  EXPECT_EQ(config.founding_record.members_size(), 3);
  EXPECT_FALSE(config.session.is_authentication_enabled);
}

TEST(ConfigTest, DerivesLoopCountFromDedicatedCores) {
  const Config config = parse_text("dedicated_cores = [5, 2, 3]\n" + std::string(kMinimalConfig)).value();
  EXPECT_EQ(config.dedicated_cores, (std::vector{5, 2, 3}));
  EXPECT_EQ(config.loop_count, 2);
}

TEST(ConfigTest, AcceptsByteOrderMarkAndCarriageReturns) {
  EXPECT_EQ(get_error("\xef\xbb\xbf" + replace_text("\n", "\r\n")), "");
  EXPECT_THAT(get_error("\xff\xfen"), HasSubstr("UTF-16"));
}

TEST(ConfigTest, ErrorIsOneLineThatNamesKey) {
  const std::string minimal = kMinimalConfig;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {replace_text("data_directory", "Data_Directory"),
       R"(/etc/node.toml: line 2: "Data_Directory" is an unknown key)"},
      {minimal + "[quotas]\n\"a\\nb\" = 1", R"("quotas.a\nb" is an unknown key)"},
      {replace_text("region = \"west\"", "zone = 1"), R"(line 8: "cluster.members.zone" is an unknown key)"},
      {replace_text("data_directory = \"data\"", ""), R"("data_directory" is required)"},
      {"loop_count = 0\n" + minimal, R"("loop_count" must be an integer from 1 to 256)"},
      {"dedicated_cores = [1]\n" + minimal, R"("dedicated_cores" must list 2 different cores)"},
      {"dedicated_cores = [1, 2, 2]\n" + minimal, R"("dedicated_cores" must list 2 different cores)"},
      {"dedicated_cores = [1, -2]\n" + minimal, R"("dedicated_cores" must be an array of integers from 0 to 1023)"},
      {"dedicated_cores = 2\n" + minimal, R"("dedicated_cores" must be an array of integers)"},
      {"memory_limit_mib = '1G'\n" + minimal, R"("memory_limit_mib" must be an integer)"},
      {"memory_limit_mib = 32\n" + minimal, R"("memory_limit_mib" must be at least 116 with loop_count = 1)"},
      {"memory_limit_mib = 128\nloop_count = 32\n" + minimal, "must be at least 240 with loop_count = 32"},
      {"tls = true\n" + minimal, R"("tls" must be a table)"},
      {replace_text("node_id = 2\n", "node_id = 4\n"), R"("node_id" is 4, which is not in cluster.members)"},
      {replace_text(", \"europe\"]", "]"), R"("cluster.regions" must name exactly three regions)"},
      {replace_text("region = \"west\"", "region = \"West\""), R"(is "West", which is not in cluster.regions)"},
      {replace_text("127.0.0.2:2", "db2:7000"), R"("cluster.members.peer_address" is invalid: "db2:7000")"},
      {replace_text("127.0.0.2:2", "0.0.0.0:2"), "0.0.0.0:2 cannot be dialed"},
      {minimal + "seeds = ['127.0.0.1:3']", R"("cluster.name" cannot be combined with cluster.seeds)"},
      {minimal + "[tls]\nca_file = 'ca.pem'", R"("tls.certificate_file" is required)"},
      {minimal + "[admin]\ntoken = 'short'", R"("admin.token" must have at least 16)"},
      {minimal + "name =", "/etc/node.toml: line 11: "},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(get_error(text), HasSubstr(expected));
    EXPECT_THAT(get_error(text), testing::Not(HasSubstr("\n")));
  }
}

TEST(ConfigTest, RequiresAllSecurityTablesOffLoopback) {
  for (const std::string key : {"cql_address", "peer_address", "admin_address"}) {
    const std::string text = key + " = '0.0.0.0:9'\n" + kMinimalConfig;
    EXPECT_THAT(get_error(text + kTls + kAdmin), HasSubstr(R"("authentication" is required, because the listener)"));
    EXPECT_THAT(get_error(text + kAuthentication + kAdmin), HasSubstr(R"("tls" is required)"));
    EXPECT_THAT(get_error(text + kAuthentication + kTls), HasSubstr(R"("admin" is required)"));
    const Config config = parse_text(text + kAuthentication + kTls + kAdmin).value();
    EXPECT_EQ(config.tls.ca_file, "/etc/ca.pem");
    EXPECT_EQ(config.tls.certificate_file, "/n.pem");
    EXPECT_EQ(config.session.superuser_name, "root");
  }
}

TEST(ConfigTest, SeedsRequireListeners) {
  const std::string text = "node_id = 4\ndata_directory = '/d'\ncluster.seeds = ['127.0.0.1:3']\n";
  EXPECT_THAT(get_error(text), HasSubstr(R"("cql_address" is required)"));
  const std::string listeners = "cql_address = '[::1]:1'\npeer_address = '[::1]:2'\nadmin_address = '[::1]:3'\n";
  EXPECT_EQ(parse_text(text + listeners).value().seeds.size(), 1);
}

TEST(ConfigTest, NamesUnreadableFile) {
  EXPECT_EQ(load_config("/nonexistent/node.toml").status().message(),
            "/nonexistent/node.toml: No such file or directory");
  EXPECT_EQ(load_config("/").status().message(), "/: Is a directory");
}

}  // namespace
}  // namespace tidemark::server
