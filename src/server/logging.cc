#include "server/logging.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <climits>
#include <mutex>

namespace tidemark::server {
namespace {

constexpr int kWriteTimeoutMillis = 250;

// A terminal is writable while it has room for one byte, so it needs O_NONBLOCK. Setting that flag on standard error
// itself would affect the shell that shares it.
int open_log_descriptor() {
  if (::isatty(STDERR_FILENO) == 0) return STDERR_FILENO;
  // The controlling terminal can be opened even if another user owns it.
  const char* path = ::tcgetsid(STDERR_FILENO) == ::getsid(0) ? "/dev/tty" : "/proc/self/fd/2";
  const int descriptor = ::open(path, O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
  return descriptor < 0 ? STDERR_FILENO : descriptor;
}

// Returns the number of bytes written before standard error failed, or accepted nothing for `timeout_millis`.
size_t write_with_timeout(std::string_view text, int timeout_millis) {
  static const int kLogDescriptor = open_log_descriptor();
  size_t offset = 0;
  while (offset < text.size()) {
    pollfd descriptor{.fd = kLogDescriptor, .events = POLLOUT, .revents = 0};
    ssize_t result = ::poll(&descriptor, 1, timeout_millis);
    // A writable pipe accepts PIPE_BUF bytes without blocking.
    if (result > 0) result = ::write(kLogDescriptor, &text[offset], std::min<size_t>(text.size() - offset, PIPE_BUF));
    if (result < 0 && errno == EINTR) continue;
    if (result <= 0) break;
    offset += static_cast<size_t>(result);
  }
  return offset;
}

// Drops and counts lines while the reader of standard error is stalled. Only the first of them waits.
class DroppingSink final : public spdlog::sinks::base_sink<std::mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& event) override {
    if (dropped_count_ > 0) {
      const std::string text = fmt::format("standard error did not accept log lines: line_count={}", dropped_count_);
      if (write_line({event.logger_name, spdlog::level::warn, text})) dropped_count_ = 0;
    }
    if (dropped_count_ > 0 || !write_line(event)) ++dropped_count_;
  }
  void flush_() override {}

 private:
  bool write_line(const spdlog::details::log_msg& event) {
    spdlog::memory_buf_t line;
    if (has_partial_line_) line.push_back('\n');
    formatter_->format(event, line);
    const size_t size_bytes =
        write_with_timeout({line.data(), line.size()}, dropped_count_ > 0 ? 0 : kWriteTimeoutMillis);
    if (size_bytes > 0) has_partial_line_ = line[size_bytes - 1] != '\n';
    return size_bytes == line.size();
  }

  uint64_t dropped_count_ = 0;
  bool has_partial_line_ = false;
};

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

void write_standard_error(std::string_view text) { write_with_timeout(text, kWriteTimeoutMillis); }

void configure_logging(NodeId node_id) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<FieldsFormatter>('*').set_pattern(
      fmt::format("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l node={} %*", to_underlying(node_id)));
  auto logger = std::make_shared<spdlog::logger>("tidemark", std::make_shared<DroppingSink>());
  logger->set_formatter(std::move(formatter));
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace tidemark::server
