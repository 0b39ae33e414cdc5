#include "server/admin/json.h"

#include <google/protobuf/util/json_util.h>

#include "base/check.h"

namespace tidemark::server {

std::string encode_json(const google::protobuf::Message& message, bool is_indented) {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = is_indented;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string text;
  const auto status = google::protobuf::util::MessageToJsonString(message, &text, options);
  TIDEMARK_CHECK(status.ok(), "{}", status.ToString());
  return text;
}

absl::Status merge_json(const std::string& text, google::protobuf::Message& message) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  if (google::protobuf::util::JsonStringToMessage(text, &message, options).ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("the body is not a JSON {}", message.GetDescriptor()->name()));
}

}  // namespace tidemark::server
