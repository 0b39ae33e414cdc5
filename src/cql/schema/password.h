#pragma once

#include <absl/status/status.h>

#include <string>
#include <string_view>

// Passwords are hashed with bcrypt, like Cassandra's, so that `HASHED PASSWORD` can import its roles.
namespace tidemark::cql {

// Returns InvalidArgument for a password that is empty or that bcrypt would truncate.
absl::Status validate_password(std::string_view password);

// Returns InvalidArgument unless `password_hash` is a bcrypt hash whose cost is within the accepted range.
absl::Status validate_password_hash(std::string_view password_hash);

// Hashes a valid password with a random salt. Takes tens of milliseconds: never call it on an event loop.
std::string hash_password(const std::string& password);

// Takes as long as hash_password, also if `password_hash` is empty, so that timing does not reveal which roles exist.
bool verify_password(const std::string& password, const std::string& password_hash);

}  // namespace tidemark::cql
