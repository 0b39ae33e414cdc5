'use strict';

const { Client, policies, types } = require('cassandra-driver');

const timestamps = new policies.timestampGeneration.MonotonicTimestampGenerator();

// The driver does not speculate for a PREPARE, whose plan has no options. It goes to a node that has just answered.
class ProbingPolicy extends policies.loadBalancing.DefaultLoadBalancingPolicy {
  init(client, hosts, callback) {
    this.probeHosts = () => client.execute('SELECT key FROM system.local', [], { prepare: false, isIdempotent: true })
      .then((result) => [hosts.get(result.info.queriedHost)].filter(Boolean), () => []);
    super.init(client, hosts, callback);
  }

  newQueryPlan(keyspace, options, callback) {
    if (options) return super.newQueryPlan(keyspace, options, callback);
    this.probeHosts().then((responsiveHosts) => super.newQueryPlan(keyspace, options,
      (error, plan) => callback(error, new Set([...responsiveHosts, ...plan]).values())));
  }
}

function createClient(options) {
  return new Client({
    ...options,
    localDataCenter: 'east',
    prepareOnAllHosts: false,
    queryOptions: { prepare: true, consistency: types.consistencies.localQuorum },
    policies: {
      loadBalancing: new ProbingPolicy(),
      speculativeExecution: new policies.speculativeExecution.ConstantSpeculativeExecutionPolicy(200, 2),
      timestampGeneration: timestamps, // A second generator would repeat the timestamps of the first.
    },
  });
}

function executeIdempotent(client, text, values, options) {
  return client.execute(text, values, { ...options, isIdempotent: true, timestamp: timestamps.next(client) });
}

module.exports = { createClient, executeIdempotent };
