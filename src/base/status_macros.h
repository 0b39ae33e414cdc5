#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <utility>

// Returns the absl::Status of `expression` from the enclosing function unless it is OK.
#define TIDEMARK_RETURN_IF_ERROR(expression)                                  \
  do {                                                                        \
    if (absl::Status returned_status = (expression); !returned_status.ok()) { \
      return returned_status;                                                 \
    }                                                                         \
  } while (false)

#define TIDEMARK_CONCATENATE_TOKENS(left, right) left##right
#define TIDEMARK_CONCATENATE(left, right) TIDEMARK_CONCATENATE_TOKENS(left, right)

// Assigns the value of the absl::StatusOr `expression` to `target`, which may be a declaration, or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define TIDEMARK_ASSIGN_OR_RETURN(target, expression)          \
  auto TIDEMARK_CONCATENATE(result_, __LINE__) = (expression); \
  if (!TIDEMARK_CONCATENATE(result_, __LINE__).ok()) {         \
    return TIDEMARK_CONCATENATE(result_, __LINE__).status();   \
  }                                                            \
  target = *std::move(TIDEMARK_CONCATENATE(result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
