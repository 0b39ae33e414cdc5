# The deterministic simulation. `simulate --help` lists its options.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(tidemark_simulation STATIC ${sources})
target_link_libraries(tidemark_simulation PUBLIC tidemark_test_support tidemark_server)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE tidemark_simulation)

file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
add_executable(simulation_test ${test_sources})
target_link_libraries(simulation_test PRIVATE tidemark_simulation GTest::gmock_main)
add_test(NAME simulation_test COMMAND simulation_test)
add_test(NAME simulation_seeds COMMAND simulate --first-seed 1 --seed-count 3000)
add_test(NAME simulation_accident_seeds COMMAND simulate --scenario accident --first-seed 1 --seed-count 200)
add_test(NAME simulation_schema_accident_seeds COMMAND simulate --scenario schema_accident --first-seed 1 --seed-count 500)
add_test(NAME simulation_batch_seeds COMMAND simulate --scenario batch --first-seed 1 --seed-count 500)
add_test(NAME simulation_damage_seeds COMMAND simulate --scenario damage --first-seed 1 --seed-count 500)
add_test(NAME simulation_seal_seeds COMMAND simulate --scenario seal --first-seed 1 --seed-count 600)
add_test(NAME simulation_seal_damage_seeds COMMAND simulate --scenario seal_damage --first-seed 1 --seed-count 200)
add_test(NAME simulation_outage_seeds COMMAND simulate --scenario outage --first-seed 1 --seed-count 300)
add_test(NAME simulation_eviction_seeds COMMAND simulate --scenario eviction --first-seed 1 --seed-count 200)
add_test(NAME simulation_lost_votes_seeds COMMAND simulate --scenario lost_votes --first-seed 1 --seed-count 40)
add_test(NAME simulation_unsynced_peer_entries COMMAND simulate --scenario damage --first-seed 104601224)
add_test(NAME simulation_directory_seeds COMMAND simulate --scenario directory --first-seed 1 --seed-count 300)
add_test(NAME simulation_driver_seeds COMMAND simulate --scenario driver --first-seed 1 --seed-count 500)
add_test(NAME simulation_catalog_seeds COMMAND simulate --scenario catalog --first-seed 1 --seed-count 200)
add_test(NAME simulation_role_seeds COMMAND simulate --scenario roles --first-seed 1 --seed-count 60)
add_test(NAME simulation_membership_seeds COMMAND simulate --scenario membership --first-seed 1 --seed-count 200)
add_test(NAME simulation_cql_seeds COMMAND simulate --scenario cql --first-seed 1 --seed-count 130)
add_test(NAME simulation_cql_order_seeds
         COMMAND simulate --scenario cql --with conditions,lists,list_edits,batches,pipelining --first-seed 1001 --seed-count 70)
add_test(NAME simulation_cql_timestamp_seeds
         COMMAND simulate --scenario cql --with equal_timestamps,mixed_timestamps,pipelining,batches,alter --first-seed 3001 --seed-count 120)
add_test(NAME simulation_cql_arrival_seeds
         COMMAND simulate --scenario cql --with merged_segments,no_timestamps,pipelining,faults,lists,list_edits,conditions --first-seed 1 --seed-count 30)
add_test(NAME simulation_cql_deletion_seeds
         COMMAND simulate --scenario cql --with conditions,equal_deletions --without counters,lists --first-seed 1 --seed-count 20)
add_test(NAME simulation_cql_catalog_seeds
         COMMAND simulate --scenario cql --with truncate,drop,alter,roles,prepared,faults --first-seed 2001 --seed-count 80)
add_test(NAME simulation_cql_tenant_seeds
         COMMAND simulate --scenario cql --with tenant_removal,roles,prepared --first-seed 3001 --seed-count 30)
add_test(NAME simulation_cql_backfill_drop_seeds
         COMMAND simulate --scenario cql --with tenant_removal,explicit_timestamps --without faults --first-seed 1 --seed-count 30)
add_test(NAME simulation_cql_delay_seeds
         COMMAND simulate --scenario cql --with delayed_conditions,conditions,lists,list_edits --without faults,counters --first-seed 1 --seed-count 40)
add_test(NAME simulation_serial_seeds COMMAND simulate --scenario serial --first-seed 1 --seed-count 300)
