package cql

import (
	"fmt"
	"net"
	"sort"
	"strconv"
)

// Node is a member of the cluster.
type Node struct {
	Index  int
	Host   string
	Region string
	tokens []int64
}

// DiscoverNodes reads the members from the system tables, sorted by host.
func DiscoverNodes(connection *Connection) ([]*Node, error) {
	var nodes []*Node
	for _, table := range []string{"system.local", "system.peers"} {
		rows, err := connection.Query("SELECT rpc_address, data_center, tokens FROM " + table)
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", table, err)
		}
		for row := 0; row < rows.RowCount; row++ {
			node := &Node{Host: net.IP(rows.ReadValue()).String(), Region: string(rows.ReadValue())}
			tokens := decoder{bytes: rows.ReadValue()}
			for count := tokens.readInt(); count > 0; count-- {
				token, err := strconv.ParseInt(string(tokens.readValue()), 10, 64)
				if err != nil {
					return nil, fmt.Errorf("tokens of %s: %w", node.Host, err)
				}
				node.tokens = append(node.tokens, token)
			}
			if net.ParseIP(node.Host) == nil || len(node.tokens) == 0 {
				return nil, fmt.Errorf("a row of %s has no rpc_address or no tokens; a node is still joining", table)
			}
			nodes = append(nodes, node)
		}
	}
	sort.Slice(nodes, func(left, right int) bool { return nodes[left].Host < nodes[right].Host })
	for index, node := range nodes {
		node.Index = index
	}
	return nodes, nil
}

type ringEntry struct {
	token int64
	node  *Node
}

// Ring maps tokens to the nodes of one region, with one replica per region.
type Ring []ringEntry

// NewRing returns the ring of those nodes that are in region.
func NewRing(nodes []*Node, region string) Ring {
	var ring Ring
	for _, node := range nodes {
		for _, token := range node.tokens {
			if node.Region == region {
				ring = append(ring, ringEntry{token, node})
			}
		}
	}
	sort.Slice(ring, func(left, right int) bool { return ring[left].token < ring[right].token })
	return ring
}

// FindReplica returns the owner of token. The ring is not empty.
func (r Ring) FindReplica(token int64) *Node {
	return r[sort.Search(len(r), func(index int) bool { return r[index].token >= token })%len(r)].node
}
