package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand"

	"tidemark/loadgen/cql"
)

const (
	alphabet     = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	offsetCount  = 1 << 21
	maxValueSize = 1 << 20
	writeIDSize  = 8
)

// valueGenerator derives every value from its key, column and write id, so that a reader can check it without storing
// it. A value is the write id in hexadecimal followed by a slice of a pool of random letters, which LZ4 cannot shrink.
type valueGenerator struct {
	pool []byte
}

func newValueGenerator(seed int64) valueGenerator {
	random := rand.New(rand.NewSource(seed))
	pool := make([]byte, offsetCount+maxValueSize)
	for index := range pool {
		pool[index] = alphabet[random.Intn(len(alphabet))]
	}
	return valueGenerator{pool}
}

func (g valueGenerator) getSuffix(key, column int, writeID uint32, size int) []byte {
	offset := cql.MixBits(cql.MixBits(uint64(key))+uint64(column)<<32+uint64(writeID)) % offsetCount
	return g.pool[offset:][:size-writeIDSize]
}

func (g valueGenerator) appendValue(output []byte, key, column int, writeID uint32, size int) []byte {
	for shift := 4 * (writeIDSize - 1); shift >= 0; shift -= 4 {
		output = append(output, "0123456789abcdef"[writeID>>shift&0xf])
	}
	return append(output, g.getSuffix(key, column, writeID, size)...)
}

func (g valueGenerator) bindValue(encoder *cql.Encoder, key, column int, writeID uint32, size int) {
	encoder.BeginValue(size)
	encoder.Bytes = g.appendValue(encoder.Bytes, key, column, writeID, size)
}

// parseValue returns the write id of value, and whether value is what that write stores in this key and column.
func (g valueGenerator) parseValue(value []byte, key, column, size int) (uint32, bool) {
	if len(value) != size {
		return 0, false
	}
	var idBytes [writeIDSize / 2]byte
	_, err := hex.Decode(idBytes[:], value[:writeIDSize])
	writeID := binary.BigEndian.Uint32(idBytes[:])
	return writeID, err == nil && bytes.Equal(value[writeIDSize:], g.getSuffix(key, column, writeID, size))
}
