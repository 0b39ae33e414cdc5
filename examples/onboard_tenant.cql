-- Run as a superuser. Choose another password outside of a local cluster.
CREATE KEYSPACE acme WITH replication = {'class': 'NetworkTopologyStrategy', 'east': 1, 'west': 1, 'europe': 1};
CREATE ROLE acme WITH PASSWORD = 'example password' AND LOGIN = true;
GRANT ALL ON KEYSPACE acme TO acme;
