#include "cli/s3/s3_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <atomic>
#include <boost/property_tree/xml_parser.hpp>
#include <random>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "base/status_macros.h"

namespace tidemark::cli {
namespace {

using boost::property_tree::ptree;
using std::chrono::milliseconds;

constexpr long kConnectTimeoutSeconds = 10;
constexpr long kStallTimeoutSeconds = 30;
constexpr milliseconds kFirstRetryDelay{50};
constexpr milliseconds kMaxRetryDelay{2000};

// Returns the first of `names` that is set, or an empty string.
std::string get_environment(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return std::string(absl::StripAsciiWhitespace(value));
  }
  return "";
}

std::string escape_component(std::string_view text) {
  if (text.empty()) return "";
  const std::unique_ptr<char, void (*)(void*)> escaped(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

std::string escape_path(std::string_view path) {
  std::string escaped;
  for (const std::string& segment : std::vector<std::string>(absl::StrSplit(std::string(path), '/')))
    escaped += "/" + escape_component(segment);
  return escaped;
}

std::string compute_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return absl::BytesToHexString(digest);
}

// Returns an empty tree for anything else than XML.
ptree parse_xml(const std::string& text) {
  std::istringstream stream(text);
  ptree tree;
  try {
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::ptree_error&) {
    tree.clear();
  }
  return tree;
}

struct Request {
  const char* method;
  std::string name;
  std::string query;  // Sorted and escaped, since libcurl signs it as it is. If set, the request is for the bucket.
  std::optional<std::string_view> body;
  std::string condition_header;
};

struct Response {
  long status_code = 0;
  StoredObject object;
};

class S3Client final : public ObjectStore {
 public:
  S3Client(std::string url, std::string bucket, std::string prefix, std::chrono::seconds retry_period)
      : url_(std::move(url)), bucket_(std::move(bucket)), prefix_(std::move(prefix)), retry_period_(retry_period) {
    TIDEMARK_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK, "libcurl cannot be initialized");
    if (region_.empty()) region_ = "us-east-1";
    if (endpoint_.empty()) endpoint_ = fmt::format("https://s3.{}.amazonaws.com", region_);
    if (endpoint_.ends_with('/')) endpoint_.pop_back();
  }

  [[nodiscard]] absl::Status check_settings() const {
    if (access_key_id_.empty() || secret_access_key_.empty())
      return absl::InvalidArgumentError("an s3:// URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    if (endpoint_.starts_with("https://") || endpoint_.starts_with("http://")) return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format("AWS_ENDPOINT_URL {:?} lacks https:// or http://", endpoint_));
  }

  absl::StatusOr<StoredObject> get_object(const std::string& name) override {
    return send_request({.method = "GET", .name = name});
  }

  absl::StatusOr<std::string> put_object(const std::string& name, std::string_view contents,
                                         std::optional<std::string_view> expected_version) override {
    Request request{.method = "PUT", .name = name, .body = contents};
    if (expected_version) {
      request.condition_header =
          *expected_version == kAbsentVersion ? "If-None-Match: *" : fmt::format("If-Match: {}", *expected_version);
    }
    const absl::StatusOr<StoredObject> reply = send_request(request);
    if (reply.ok()) return reply->version;
    if (!expected_version || !(absl::IsAborted(reply.status()) || absl::IsNotFound(reply.status())))
      return reply.status();
    // The condition also fails after an attempt whose reply was lost.
    const absl::StatusOr<StoredObject> stored = get_object(name);
    if (stored.ok() && stored->contents == contents) return stored->version;
    if (!stored.ok() && !absl::IsNotFound(stored.status())) return stored.status();
    return absl::AbortedError(fmt::format("{}/{} was changed by another command", url_, name));
  }

  absl::Status delete_object(const std::string& name) override {
    const absl::Status status = send_request({.method = "DELETE", .name = name}).status();
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }

  absl::StatusOr<std::vector<std::string>> list_objects(const std::string& prefix) override {
    const std::string full_prefix = prefix_ + prefix;
    const std::string query = "delimiter=%2F&list-type=2&prefix=" + escape_component(full_prefix);
    std::vector<std::string> names;
    for (Request request{.method = "GET", .name = prefix, .query = query};;) {
      TIDEMARK_ASSIGN_OR_RETURN(const StoredObject reply, send_request(request));
      const ptree result = parse_xml(reply.contents).get_child("ListBucketResult", ptree());
      const std::string truncation = result.get("IsTruncated", "");
      const std::string token = result.get("NextContinuationToken", "");
      if (truncation != "false" && (truncation != "true" || token.empty()))
        return absl::UnavailableError(fmt::format("{} returned no valid listing of {}/{}", endpoint_, url_, prefix));
      for (const auto& [tag, element] : result) {
        const std::string key = element.get(tag == "CommonPrefixes" ? "Prefix" : "Key", "");
        // Some tools store a directory as an object of its name.
        if (key.size() > full_prefix.size()) names.push_back(key.substr(full_prefix.size()));
      }
      if (truncation == "false") return names;
      request.query = fmt::format("continuation-token={}&{}", escape_component(token), query);
    }
  }

 private:
  absl::StatusOr<StoredObject> send_request(const Request& request) {
    const auto deadline = std::chrono::steady_clock::now() + retry_period_;
    std::random_device random;
    for (milliseconds max_delay = kFirstRetryDelay;; max_delay = std::min(2 * max_delay, kMaxRetryDelay)) {
      absl::StatusOr<StoredObject> result = interpret_response(perform_request(request));
      if (result.ok()) return result;
      const std::string message =
          fmt::format("{} {}/{}: {}", request.method, url_, request.name, std::string(result.status().message()));
      if (!absl::IsUnavailable(result.status()) || std::chrono::steady_clock::now() >= deadline)
        return absl::Status(result.status().code(), message);
      if (max_delay == kMaxRetryDelay && !has_reported_retry_.exchange(true))
        fmt::print(stderr, "warning: {}; retrying for up to {} s\n", message, retry_period_.count());
      std::this_thread::sleep_for(milliseconds(random() % max_delay.count()));
    }
  }

  static absl::StatusOr<StoredObject> interpret_response(absl::StatusOr<Response> response) {
    TIDEMARK_RETURN_IF_ERROR(response.status());
    const long status_code = response->status_code;
    if (status_code == 200 || status_code == 204) return std::move(response->object);
    const ptree error = parse_xml(response->object.contents).get_child("Error", ptree());
    const std::string code = error.get("Code", "");
    const std::string message = fmt::format("HTTP {} {:?}: {:?}", status_code, code, error.get("Message", ""));
    if (code == "NoSuchKey") return absl::NotFoundError(message);
    if (status_code == 412) return absl::AbortedError(message);
    const bool is_transient = (status_code >= 500 && status_code != 501) || status_code == 408 || status_code == 409 ||
                              status_code == 429 || code == "RequestTimeout";
    return is_transient ? absl::UnavailableError(message) : absl::FailedPreconditionError(message);
  }

  [[nodiscard]] absl::StatusOr<Response> perform_request(const Request& request) const {
    // The handle keeps the thread's connection.
    thread_local const std::unique_ptr<CURL, void (*)(CURL*)> owned_handle(curl_easy_init(), curl_easy_cleanup);
    CURL* handle = owned_handle.get();
    curl_easy_reset(handle);

    std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
    const auto add_header = [&](const std::string& line) {
      headers.reset(curl_slist_append(headers.release(), line.c_str()));
    };
    add_header("x-amz-content-sha256: " + compute_sha256(request.body.value_or("")));
    if (!session_token_.empty()) add_header("x-amz-security-token: " + session_token_);
    if (!request.condition_header.empty()) add_header(request.condition_header);
    if (request.body) {
      add_header("Content-Type: application/octet-stream");
      curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
      curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body->data());
    }
    const std::string url = endpoint_ + escape_path(bucket_) +
                            (request.query.empty() ? escape_path(prefix_ + request.name) : "?" + request.query);
    curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region_).c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, access_key_id_.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, secret_access_key_.c_str());
    if (!ca_bundle_path_.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, ca_bundle_path_.c_str());
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);

    Response response;
    const curl_write_callback append_bytes = [](char* data, size_t /*one*/, size_t size_bytes, void* contents) {
      static_cast<std::string*>(contents)->append(data, size_bytes);
      return size_bytes;
    };
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_bytes);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.object.contents);
    if (const CURLcode result = curl_easy_perform(handle); result != CURLE_OK) {
      const std::string message = fmt::format("{}: {}", endpoint_, curl_easy_strerror(result));
      const bool is_permanent = result == CURLE_PEER_FAILED_VERIFICATION || result == CURLE_SSL_CACERT_BADFILE ||
                                result == CURLE_URL_MALFORMAT;
      return is_permanent ? absl::FailedPreconditionError(message) : absl::UnavailableError(message);
    }
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status_code);
    if (curl_header* header = nullptr; curl_easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &header) == CURLHE_OK)
      response.object.version = header->value;
    return response;
  }

  const std::string url_;
  const std::string bucket_;
  const std::string prefix_;  // Empty, or with a trailing slash.
  const std::chrono::seconds retry_period_;
  const std::string access_key_id_ = get_environment({"AWS_ACCESS_KEY_ID"});
  const std::string secret_access_key_ = get_environment({"AWS_SECRET_ACCESS_KEY"});
  const std::string session_token_ = get_environment({"AWS_SESSION_TOKEN"});
  const std::string ca_bundle_path_ = get_environment({"AWS_CA_BUNDLE"});
  std::string region_ = get_environment({"AWS_REGION", "AWS_DEFAULT_REGION"});
  std::string endpoint_ = get_environment({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  std::atomic<bool> has_reported_retry_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ObjectStore>> create_s3_client(const std::string& url,
                                                              std::chrono::seconds retry_period) {
  const std::string path = url.substr(kS3Scheme.size());
  const std::vector<std::string> segments = absl::StrSplit(path, '/');
  if (std::ranges::any_of(segments, [](const auto& text) { return text.empty() || text == "." || text == ".."; }))
    return absl::InvalidArgumentError(fmt::format("{:?} is not s3://BUCKET/PREFIX without empty or dot segments", url));
  auto client = std::make_unique<S3Client>(url, segments[0], (path + "/").substr(segments[0].size() + 1), retry_period);
  TIDEMARK_RETURN_IF_ERROR(client->check_settings());
  return client;
}

}  // namespace tidemark::cli
