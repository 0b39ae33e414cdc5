#pragma once

#include "cql/types/type.h"

namespace tidemark::cql {

// Returns the process's shared instance of a user type, so that tables and plans hold no copies of its fields. Returns
// any other `type` unchanged. The user types nested in `type` must be results of this function. Thread-safe.
TypePtr intern_user_type(TypePtr type);

}  // namespace tidemark::cql
