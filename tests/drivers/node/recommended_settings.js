'use strict';

const { Client, policies, types } = require('cassandra-driver');

const timestamps = new policies.timestampGeneration.MonotonicTimestampGenerator();

function createClient(options) {
  return new Client({
    ...options,
    localDataCenter: 'east',
    queryOptions: { prepare: true, consistency: types.consistencies.localQuorum },
    policies: {
      speculativeExecution: new policies.speculativeExecution.ConstantSpeculativeExecutionPolicy(200, 2),
      timestampGeneration: timestamps, // A second generator would repeat the timestamps of the first.
    },
  });
}

function executeIdempotent(client, text, values, options) {
  return client.execute(text, values, { ...options, isIdempotent: true, timestamp: timestamps.next(client) });
}

module.exports = { createClient, executeIdempotent };
