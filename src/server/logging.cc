#include "server/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cctype>

namespace tidemark::server {
namespace {

class FieldsFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& event, const std::tm& /*time*/, spdlog::memory_buf_t& output) override {
    output.append(format_log_fields({event.payload.data(), event.payload.size()}));
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<FieldsFormatter>();
  }
};

bool are_fields(std::string_view text) {
  const size_t key_end = text.find_first_not_of("abcdefghijklmnopqrstuvwxyz_");
  return key_end != 0 && key_end != std::string_view::npos && text[key_end] == '=' &&
         std::none_of(text.begin(), text.end(), [](unsigned char byte) { return std::iscntrl(byte) != 0; });
}

}  // namespace

std::string format_log_fields(std::string_view text) {
  const size_t separator = text.find(": ");
  if (separator == std::string_view::npos || !are_fields(text.substr(separator + 2))) {
    return fmt::format("message={:?}", text);
  }
  return fmt::format("message={:?} {}", text.substr(0, separator), text.substr(separator + 2));
}

void configure_logging(NodeId node_id) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<FieldsFormatter>('*').set_pattern(
      fmt::format("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l node={} %*", to_underlying(node_id)));
  auto logger = std::make_shared<spdlog::logger>("tidemark", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace tidemark::server
