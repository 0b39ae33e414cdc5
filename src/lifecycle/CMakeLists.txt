tidemark_add_module(lifecycle tidemark_storage absl::random_random)
