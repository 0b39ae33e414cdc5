tidemark_add_module(base absl::status absl::statusor absl::strings absl::flat_hash_map absl::flat_hash_set absl::btree
                    absl::any_invocable absl::inlined_vector fmt::fmt spdlog::spdlog protobuf::libprotobuf
                    Threads::Threads xxhash)
