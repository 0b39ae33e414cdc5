#include "server/node_security.h"

#include <fmt/chrono.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <iterator>

#include "base/status_macros.h"

namespace tidemark::server {
namespace {

constexpr timespec kExpiryCheckInterval{.tv_sec = 1};
constexpr std::time_t kWarningIntervalSeconds = 3600;

sigset_t make_reload_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGHUP);
  return signals;
}

void warn_of_ignored_keys(const Config& running, const Config& loaded) {
  std::map<std::string, std::string> changes;
  std::ranges::set_symmetric_difference(running.startup_values, loaded.startup_values,
                                        std::inserter(changes, changes.end()));
  for (const auto& [key, value] : changes)
    spdlog::warn("a changed key takes effect only at the next start: key={}", key);
}

}  // namespace

void block_reload_signal() {
  const sigset_t signals = make_reload_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGUSR1, SIG_IGN);
}

absl::StatusOr<std::unique_ptr<NodeSecurity>> NodeSecurity::load_security(const Config& config) {
  TIDEMARK_ASSIGN_OR_RETURN(TlsContexts contexts, load_contexts(config.tls));
  return std::unique_ptr<NodeSecurity>(new NodeSecurity(config, std::move(contexts)));
}

NodeSecurity::NodeSecurity(const Config& config, TlsContexts contexts)
    : startup_config_(config),
      contexts_(std::move(contexts)),
      admin_tokens_(config.admin_tokens),
      thread_([this] { handle_signals(); }) {
  ::pthread_setname_np(thread_.native_handle(), "reload");
}

NodeSecurity::~NodeSecurity() {
  is_stopping_ = true;
  ::pthread_kill(thread_.native_handle(), SIGHUP);
  thread_.join();
}

std::optional<std::time_t> NodeSecurity::get_certificate_expiry_time() const {
  if (contexts_.peer == nullptr) return std::nullopt;
  return contexts_.peer->get_expiry_time();
}

absl::StatusOr<NodeSecurity::TlsContexts> NodeSecurity::load_contexts(const TlsConfig& tls) {
  TlsContexts contexts;
  if (!tls.is_enabled()) return contexts;
  const net::TlsFiles files{
      .ca_file = tls.ca_file, .certificate_file = tls.certificate_file, .private_key_file = tls.private_key_file};
  TIDEMARK_ASSIGN_OR_RETURN(contexts.client, net::TlsContext::load_context(files, net::TlsPurpose::kClients));
  TIDEMARK_ASSIGN_OR_RETURN(contexts.peer, net::TlsContext::load_context(files, net::TlsPurpose::kPeers));
  return contexts;
}

void NodeSecurity::handle_signals() {
  const sigset_t signals = make_reload_signals();
  while (!is_stopping_) {
    warn_of_expiry();
    if (::sigtimedwait(&signals, nullptr, &kExpiryCheckInterval) != SIGHUP || is_stopping_) continue;
    if (const absl::Status status = reload_files(); !status.ok()) {
      spdlog::error("the reload failed and changed nothing: reason={:?}", std::string(status.message()));
    }
  }
}

absl::Status NodeSecurity::reload_files() {
  TIDEMARK_ASSIGN_OR_RETURN(const Config config, load_config(startup_config_.path));
  if (config.tls.is_enabled() != startup_config_.tls.is_enabled()) {
    return absl::FailedPreconditionError("adding or removing [tls] needs a restart");
  }
  if (config.admin_tokens.token.empty() && !get_admin_tokens().token.empty()) {
    return absl::FailedPreconditionError("removing [admin] needs a restart");
  }
  TIDEMARK_ASSIGN_OR_RETURN(const TlsContexts contexts, load_contexts(config.tls));
  if (config.tls.is_enabled()) {
    contexts_.client->copy_settings(*contexts.client);
    contexts_.peer->copy_settings(*contexts.peer);
  }
  admin_tokens_.set_value(config.admin_tokens);
  startup_config_.reloaded_credentials->set_value(ReloadedCredentials{config.admin_tokens, config.tls.ca_file});
  next_warning_time_ = 0;
  warn_of_ignored_keys(startup_config_, config);
  spdlog::info("reloaded the certificates and admin tokens");
  return absl::OkStatus();
}

void NodeSecurity::warn_of_expiry() {
  const std::optional<std::time_t> expiry_time = get_certificate_expiry_time();
  const std::time_t now = std::time(nullptr);
  if (!expiry_time || now < next_warning_time_ || std::chrono::seconds(*expiry_time - now) > kCertificateWarningPeriod)
    return;
  next_warning_time_ = now + kWarningIntervalSeconds;
  const std::string time_text = fmt::format("{:%FT%TZ}", fmt::gmtime(*expiry_time));
  if (now >= *expiry_time) {
    spdlog::error("the certificate has expired, so new connections fail; renew it and send SIGHUP: expiry_time={}",
                  time_text);
  } else {
    spdlog::warn("the certificate expires soon; renew it and send SIGHUP: expiry_time={}", time_text);
    next_warning_time_ = std::min(next_warning_time_, *expiry_time);
  }
}

}  // namespace tidemark::server
