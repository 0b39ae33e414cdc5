#include "net/tls.h"

#include <gmock/gmock.h>

#include "support/temporary_directory.h"
#include "test_helpers.h"

namespace tidemark::net {
namespace {

using ::testing::HasSubstr;

class TlsTest : public ::testing::Test {
 protected:
  static KeyPair issue_node(const KeyPair& authority) { return issue_certificate(authority, {"127.0.0.1"}, 1).value(); }

  absl::StatusOr<std::unique_ptr<TlsContext>> load_context(const KeyPair& authority, const KeyPair& node,
                                                           TlsPurpose purpose = TlsPurpose::kPeers) {
    return TlsContext::load_context(write_tls_files(directory_.get_path(), authority, node), purpose);
  }

  std::string get_load_error(const KeyPair& authority, const KeyPair& node) {
    return std::string(load_context(authority, node).status().message());
  }

  // Returns what the server received of "secret", or the first error.
  static absl::StatusOr<std::string> send_secret(const TlsContext& client_context, const TlsContext& server_context) {
    const auto client = client_context.create_session(TlsRole::kClient);
    const auto server = server_context.create_session(TlsRole::kServer);
    std::string received;
    absl::Status status;
    for (int round = 0; round < 4 && received.empty() && status.ok(); ++round) {
      std::string request;
      std::string reply;
      status.Update(client->encrypt_bytes(client->is_established() ? "secret" : "", request));
      EXPECT_EQ(request.find("secret"), std::string::npos);
      status.Update(server->decrypt_bytes(request, received));
      status.Update(server->encrypt_bytes("", reply));
      status.Update(client->decrypt_bytes(reply, received));
    }
    if (!status.ok()) return status;
    return received;
  }

  const test::TemporaryDirectory directory_;
  const KeyPair authority_ = create_authority(1).value();
  const KeyPair other_authority_ = create_authority(1).value();
  const std::unique_ptr<TlsContext> member_ = load_context(authority_, issue_node(authority_)).value();
};

TEST_F(TlsTest, ConnectsMembersOfOneAuthority) { EXPECT_EQ(send_secret(*member_, *member_).value(), "secret"); }

TEST_F(TlsTest, PeersRejectOtherAuthorityInBothRoles) {
  // This context verifies nothing itself, so the rejection is the member's.
  const auto stranger = load_context(other_authority_, issue_node(other_authority_), TlsPurpose::kClients).value();
  EXPECT_TRUE(absl::IsPermissionDenied(send_secret(*stranger, *member_).status()));
  EXPECT_TRUE(absl::IsPermissionDenied(send_secret(*member_, *stranger).status()));
}

TEST_F(TlsTest, NamesTheFileThatIsWrong) {
  const KeyPair node = issue_node(authority_);
  EXPECT_THAT(get_load_error(other_authority_, node), HasSubstr("is not valid under tls.ca_file"));
  EXPECT_THAT(get_load_error(authority_, {node.certificate, authority_.private_key}),
              HasSubstr("tls.private_key_file"));
  EXPECT_THAT(get_load_error(authority_, {"garbage", node.private_key}), HasSubstr("tls.certificate_file"));
  EXPECT_THAT(get_load_error({"garbage", ""}, node), HasSubstr("tls.ca_file"));
  EXPECT_THAT(get_load_error(authority_, issue_certificate(authority_, {"old"}, -1).value()), HasSubstr("expired"));
  EXPECT_THAT(std::string(TlsContext::load_context({.certificate_file = directory_.get_path() / "missing"},
                                                   TlsPurpose::kClients)
                              .status()
                              .message()),
              HasSubstr("No such file"));
}

TEST_F(TlsTest, ReadsFilesWithByteOrderMarkAndCrlf) {
  const auto convert_text = [](const std::string& text) {
    std::string converted = "\xef\xbb\xbf";
    for (const char character : text) converted += character == '\n' ? "\r\n" : std::string(1, character);
    return converted;
  };
  const KeyPair node = issue_node(authority_);
  EXPECT_EQ(get_load_error({convert_text(authority_.certificate), ""},
                           {convert_text(node.certificate), convert_text(node.private_key)}),
            "");
}

TEST_F(TlsTest, RefusesHostThatWouldInjectAnExtensionValue) {
  EXPECT_TRUE(absl::IsInvalidArgument(issue_certificate(authority_, {"a,DNS:b"}, 1).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(issue_certificate(authority_, {"../a"}, 1).status()));
}

}  // namespace
}  // namespace tidemark::net
