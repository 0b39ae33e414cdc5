#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>

#include "base/mutex.h"
#include "cql/query/query_engine.h"
#include "cql/scheduling/admission_control.h"
#include "cql/scheduling/tenant_scheduler.h"
#include "cql/session/compiled_statement.h"
#include "cql/session/event_publisher.h"
#include "cql/session/hot_key_sampler.h"
#include "cql/session/password_service.h"
#include "cql/session/request_recorder.h"
#include "cql/session/retained_definitions.h"
#include "cql/session/session.h"
#include "cql/session/write_responder.h"

namespace tidemark::cql {

// The contents of a SessionService.
struct NodeState {
  NodeState(SessionOptions session_options, std::function<void(Task)> post_password_task);

  const SessionOptions options;
  // The superuser of the configuration, and the role of every client without authentication. Its role_id is zero.
  const catalog::RolePointer superuser;
  NodeAdmission admission;
  NodeMemory memory{options.admission.statements};
  std::atomic<MonotonicTime> output_refusal_time = MonotonicTime::min();  // When a response last found no memory.
  std::atomic<size_t> loop_count = 0;
  TenantAccounts tenant_accounts;
  // Lets every loop execute a statement that was prepared on one.
  Mutex sources_mutex;
  PreparedCache<std::shared_ptr<const StatementSource>> statement_sources ABSL_GUARDED_BY(sources_mutex);
  PasswordService password_service;
};

// Passes tasks from other threads to an event loop, and drops them once its SessionHost is gone.
class Mailbox {
 public:
  explicit Mailbox(std::function<void(Task)> post_task) : post_task_(std::move(post_task)) {}

  void post_task(Task task) {
    const MutexLock lock(mutex_);
    if (post_task_) post_task_(std::move(task));
  }
  void close_mailbox() {
    const MutexLock lock(mutex_);
    post_task_ = nullptr;
  }

 private:
  Mutex mutex_;
  std::function<void(Task)> post_task_ ABSL_GUARDED_BY(mutex_);
};

// The contents of a SessionHost.
struct LoopState {
  LoopState(NodeState& node_state, SessionEnvironment environment, std::shared_ptr<const Topology> initial_topology);
  ~LoopState();

  // Returns a callback for any thread that runs `on_done` on this loop.
  template <typename Value>
  catalog::ResultCallback<Value> bind_to_loop(catalog::ResultCallback<Value> on_done) {
    return [mailbox = mailbox, on_done = std::move(on_done)](absl::StatusOr<Value> result) mutable {
      mailbox->post_task(
          [on_done = std::move(on_done), result = std::move(result)]() mutable { on_done(std::move(result)); });
    };
  }

  NodeState& node;
  Scheduler& scheduler;
  catalog::Catalog& catalog;
  const std::function<ClockMicros()> read_wall_clock;
  std::shared_ptr<Mailbox> mailbox;
  std::shared_ptr<const Topology> topology;
  coordination::Database& database;
  HotKeySampler hot_key_sampler{scheduler};
  QueryEngine engine;
  PreparedCache<CompiledPointer> prepared_statements;
  AdmissionControl admission;
  TenantScheduler tenant_scheduler;
  EventPublisher event_publisher;
  TrafficSampler traffic_sampler;
  SessionStatistics statistics;  // Without the parts that the members above keep.
  MemoryQueue memory_queue{scheduler, node.memory, std::bind_front(&Mailbox::post_task, mailbox)};
  RetainedDefinitions retained_definitions{node.memory};
  WriteResponder write_responder{scheduler};  // Last, because its requests refer to the other members.
};

}  // namespace tidemark::cql
