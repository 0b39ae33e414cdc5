#include "net/peer/datagram_codec.h"

#include <openssl/evp.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/bytes.h"
#include "base/check.h"
#include "net/tls.h"

namespace tidemark::net {
namespace {

constexpr size_t kHeaderBytes = 37;
constexpr size_t kTagBytes = 16;
static_assert(sizeof(StreamFeedback) == 16, "it is copied to and from the wire");

const unsigned char* get_bytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

void check_result(int result) { TIDEMARK_CHECK(result == 1, "AES-GCM failed: {}", take_openssl_error()); }

}  // namespace

std::optional<DatagramHeader> read_datagram_header(std::string_view datagram) {
  if (datagram.size() < kHeaderBytes + kTagBytes) return std::nullopt;
  ByteReader reader(datagram);
  return DatagramHeader{.loop_index = reader.read_fixed<uint8_t>(),
                        .stream_id = reader.read_fixed<uint32_t>(),
                        .datagram_number = reader.read_fixed<uint64_t>(),
                        .offset = reader.read_fixed<uint64_t>(),
                        .feedback = reader.read_fixed<StreamFeedback>()};
}

std::string generate_datagram_key() {
  std::string key(kDatagramKeyBytes, '\0');
  TIDEMARK_CHECK(::getentropy(key.data(), key.size()) == 0, "getentropy failed: errno={}", errno);
  return key;
}

DatagramCipher::DatagramCipher(std::string key) : key_(std::move(key)), context_(nullptr, EVP_CIPHER_CTX_free) {
  TIDEMARK_CHECK(key_.size() == kDatagramKeyBytes, "key_bytes={}", key_.size());
}

void DatagramCipher::transform_piece(bool is_sealing, uint64_t datagram_number, std::string_view header_bytes,
                                     std::string_view input, char* output) {
  if (context_ == nullptr) {
    context_.reset(EVP_CIPHER_CTX_new());
    check_result(EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, get_bytes(key_), nullptr, 1));
  }
  std::string nonce;
  append_fixed(nonce, datagram_number);
  append_fixed(nonce, uint32_t{0});
  check_result(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, get_bytes(nonce), is_sealing ? 1 : 0));
  int size_bytes = 0;
  check_result(EVP_CipherUpdate(context_.get(), nullptr, &size_bytes, get_bytes(header_bytes), kHeaderBytes));
  check_result(EVP_CipherUpdate(context_.get(), reinterpret_cast<unsigned char*>(output), &size_bytes, get_bytes(input),
                                static_cast<int>(input.size())));
}

void DatagramCipher::seal_datagram(const DatagramHeader& header, std::string_view piece, std::string& datagram) {
  datagram.clear();
  append_fixed(datagram, header.loop_index);
  append_fixed(datagram, header.stream_id);
  append_fixed(datagram, header.datagram_number);
  append_fixed(datagram, header.offset);
  append_fixed(datagram, header.feedback);
  datagram.resize(kHeaderBytes + piece.size() + kTagBytes);
  transform_piece(/*is_sealing=*/true, header.datagram_number, datagram, piece, &datagram[kHeaderBytes]);
  int size_bytes = 0;
  check_result(EVP_CipherFinal_ex(context_.get(), nullptr, &size_bytes));
  check_result(
      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, &datagram[kHeaderBytes + piece.size()]));
}

bool DatagramCipher::open_datagram(const DatagramHeader& header, std::string_view datagram, std::string& piece) {
  piece.resize(datagram.size() - kHeaderBytes - kTagBytes);
  transform_piece(/*is_sealing=*/false, header.datagram_number, datagram, datagram.substr(kHeaderBytes, piece.size()),
                  piece.data());
  std::array<char, kTagBytes> tag{};
  datagram.copy(tag.data(), tag.size(), kHeaderBytes + piece.size());
  check_result(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()));
  int size_bytes = 0;
  return EVP_CipherFinal_ex(context_.get(), nullptr, &size_bytes) == 1;
}

}  // namespace tidemark::net
