'use strict';

const { Client, policies, types } = require('cassandra-driver');
const Connection = require('cassandra-driver/lib/connection');

const timestamps = new policies.timestampGeneration.MonotonicTimestampGenerator();

// Adds a timestamp to the options, which are argument `optionsIndex` of a call. The callbacks stay last.
function addTimestamp(client, args, optionsIndex) {
  const values = args.filter((value) => typeof value !== 'function').slice(0, optionsIndex + 1);
  values[optionsIndex] = { ...values[optionsIndex], timestamp: values[optionsIndex]?.timestamp ?? timestamps.next(client) };
  return [...values, ...args.filter((value) => typeof value === 'function')];
}

// Stamps each call once. The driver stamps each request, also the resend after Unprepared.
class StampingClient extends Client {
  execute(...args) { return super.execute(...addTimestamp(this, args, 2)); }

  eachRow(...args) { return super.eachRow(...addTimestamp(this, args, 2)); }

  batch(...args) { return super.batch(...addTimestamp(this, args, 1)); }
}

// The driver sends a PREPARE to the next node only after a socket error or a timeout, so a refusal is marked as the former.
const refusingAddresses = new Set();
const { unavailableException, overloaded, isBootstrapping } = types.responseErrorCodes;
const { prepareOnce } = Connection.prototype;
Connection.prototype.prepareOnce = function prepareOrFailOver(text, keyspace, callback) {
  prepareOnce.call(this, text, keyspace, (error, response) => {
    if ([unavailableException, overloaded, isBootstrapping].includes(error?.code)) {
      error.isSocketError = true;
      refusingAddresses.add(this.endpoint);
    }
    callback(error, response);
  });
};

// The driver does not speculate for a PREPARE, whose plan has no options. It goes to a node that has just answered
// a probe. The next probe starts with that node too, unless it has refused a PREPARE, so a failed node delays only one.
class ProbingPolicy extends policies.loadBalancing.DefaultLoadBalancingPolicy {
  init(client, hosts, callback) {
    this.probeHosts = () => client.execute('SELECT key FROM system.local', [], { prepare: false, isIdempotent: true, isProbe: true })
      .then((result) => result.info.queriedHost, () => null).then((address) => {
        this.responsiveAddress = address;
        refusingAddresses.delete(address);
      });
    super.init(client, hosts, callback);
  }

  newQueryPlan(keyspace, options, callback) {
    if (options && !options.getRawQueryOptions()?.isProbe) return super.newQueryPlan(keyspace, options, callback);
    const getRank = (host) => (refusingAddresses.has(host.address) ? 2 : Number(host.address !== this.responsiveAddress));
    (options ? Promise.resolve() : this.probeHosts()).then(() => super.newQueryPlan(keyspace, options,
      (error, plan) => callback(error, [...plan].sort((left, right) => getRank(left) - getRank(right)).values())));
  }
}

// Connects first. A call is stamped before the driver's implicit connect(), which waits 12 s for a paused node.
async function connectClient(options) {
  const client = new StampingClient({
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
  await client.connect();
  return client;
}

function executeIdempotent(client, text, values, options) {
  return client.execute(text, values, { ...options, isIdempotent: true });
}

module.exports = { connectClient, executeIdempotent };
