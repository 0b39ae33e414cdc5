#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <utility>

namespace tidemark {

// The lifetime rule for callbacks: a callback either owns its object, or is guarded by it.
// - An operation that ends by itself, such as a statement, has no other owner: its callbacks hold shared_from_this().
// - An object that its owner can destroy before its callbacks have run has a Lifetime member, and passes each callback
//   that captures `this` through guard_callback. Guarded callbacks run on the object's thread.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;
  ~Lifetime() { token_->is_cancelled = true; }

  // The result does nothing after the destruction of this object.
  template <typename Function>
  [[nodiscard]] auto guard_callback(Function callback) const {
    return [token = token_, callback = std::move(callback)](auto&&... arguments) mutable {
      if (!token->is_cancelled) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  struct Token : boost::intrusive_ref_counter<Token> {
    bool is_cancelled = false;
  };

  // One word, so that a Callback stores it together with `this` without allocating.
  boost::intrusive_ptr<Token> token_{new Token};
};

}  // namespace tidemark
