package cql

import (
	"math"
	"math/bits"
)

// ComputeToken returns the Murmur3Partitioner token of a partition key that consists of one bigint.
func ComputeToken(key int64) int64 {
	const keySize = 8
	// Cassandra's variant of MurmurHash3 sign-extends the bytes of the last block.
	var block uint64
	for index := 0; index < keySize; index++ {
		block ^= uint64(int8(key>>(56-8*index))) << (8 * index)
	}
	first := bits.RotateLeft64(block*0x87c37b91114253d5, 31)*0x4cf5ad432745937f ^ keySize
	first += keySize
	second := keySize + first
	token := int64(MixBits(first) + MixBits(second))
	if token == math.MinInt64 {
		return math.MaxInt64
	}
	return token
}

// MixBits is the 64-bit finalizer of MurmurHash3.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>33) * 0xff51afd7ed558ccd
	value = (value ^ value>>33) * 0xc4ceb9fe1a85ec53
	return value ^ value>>33
}
