package cql

import (
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	frameFlagWarning = 0x08

	resultKindRows     = 2
	resultKindPrepared = 4

	metadataFlagGlobalTable  = 0x01
	metadataFlagHasMorePages = 0x02
	metadataFlagNoMetadata   = 0x04

	typeList = 0x20
	typeMap  = 0x21
	typeSet  = 0x22

	codeUnavailable   = 0x1000
	codeOverloaded    = 0x1001
	codeFirstFinal    = 0x2000
	codeAlreadyExists = 0x2400
	codeUnprepared    = 0x2500
)

// ErrMalformed reports a response that violates the protocol.
var ErrMalformed = errors.New("malformed response")

// ServerError is an ERROR response.
type ServerError struct {
	Code    int
	Message string
}

func (e *ServerError) Error() string { return fmt.Sprintf("error 0x%04x: %s", e.Code, e.Message) }

// IsRefusal reports whether err guarantees that the request had no effect.
func IsRefusal(err error) bool {
	serverError, ok := err.(*ServerError)
	return ok && (serverError.Code == codeUnavailable || serverError.Code == codeOverloaded)
}

// IsTransient reports whether err is a response that does not blame the statement, such as a timeout or a refusal.
func IsTransient(err error) bool {
	serverError, ok := err.(*ServerError)
	return ok && serverError.Code < codeFirstFinal
}

// IsAlreadyExists reports whether a CREATE found its name taken.
func IsAlreadyExists(err error) bool {
	serverError, ok := err.(*ServerError)
	return ok && serverError.Code == codeAlreadyExists
}

// IsUnprepared reports whether the node does not know the prepared statement.
func IsUnprepared(err error) bool {
	serverError, ok := err.(*ServerError)
	return ok && serverError.Code == codeUnprepared
}

// decoder reads protocol primitives. After a read past the end it returns zero values and sets isTruncated.
type decoder struct {
	bytes       []byte
	isTruncated bool
}

func (d *decoder) readBytes(size int) []byte {
	if size > len(d.bytes) {
		d.bytes, d.isTruncated = nil, true
		return nil
	}
	value := d.bytes[:size:size]
	d.bytes = d.bytes[size:]
	return value
}

func (d *decoder) readShort() int {
	if bytes := d.readBytes(2); bytes != nil {
		return int(binary.BigEndian.Uint16(bytes))
	}
	return 0
}

func (d *decoder) readInt() int {
	if bytes := d.readBytes(4); bytes != nil {
		return int(int32(binary.BigEndian.Uint32(bytes)))
	}
	return 0
}

func (d *decoder) readString() []byte { return d.readBytes(d.readShort()) }

func (d *decoder) readValue() []byte {
	if size := d.readInt(); size >= 0 {
		return d.readBytes(size)
	}
	return nil
}

// skipType handles the native types and collections, which are all that the load generator selects.
func (d *decoder) skipType() {
	switch d.readShort() {
	case typeList, typeSet:
		d.skipType()
	case typeMap:
		d.skipType()
		d.skipType()
	}
}

// Frame is one response. Its body is valid until the connection reads again.
type Frame struct {
	StreamID int16
	flags    byte
	opcode   byte
	body     []byte
}

// openBody returns the body after any warnings, or the *ServerError of an ERROR response.
func (f Frame) openBody() (decoder, error) {
	body := decoder{bytes: f.body}
	if f.flags&frameFlagWarning != 0 {
		for count := body.readShort(); count > 0; count-- {
			body.readString()
		}
	}
	if f.opcode == opcodeError {
		return body, &ServerError{Code: body.readInt(), Message: string(body.readString())}
	}
	return body, nil
}

// Rows is the result of a statement. A statement that returns no rows has RowCount zero.
type Rows struct {
	RowCount     int
	ColumnCount  int
	HasMorePages bool
	values       decoder
}

// ReadValue returns the next value, row by row, or nil for a null value and past the end.
func (r *Rows) ReadValue() []byte { return r.values.readValue() }

// ReadBigint returns the next value and whether it is a bigint.
func (r *Rows) ReadBigint() (int64, bool) {
	value := r.ReadValue()
	if len(value) != 8 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(value)), true
}

// ParseResult decodes the response to a QUERY, EXECUTE, BATCH or PREPARE request.
func (f Frame) ParseResult() (Rows, error) {
	body, err := f.openBody()
	if err != nil {
		return Rows{}, err
	}
	if f.opcode != opcodeResult {
		return Rows{}, ErrMalformed
	}
	var rows Rows
	if body.readInt() == resultKindRows {
		flags := body.readInt()
		rows.ColumnCount = body.readInt()
		if rows.HasMorePages = flags&metadataFlagHasMorePages != 0; rows.HasMorePages {
			body.readValue()
		}
		for column := 0; flags&metadataFlagNoMetadata == 0 && column < rows.ColumnCount && !body.isTruncated; column++ {
			if column == 0 || flags&metadataFlagGlobalTable == 0 {
				body.readString() // The keyspace.
				body.readString() // The table.
			}
			body.readString()
			body.skipType()
		}
		rows.RowCount = body.readInt()
		rows.values = body
	}
	if body.isTruncated {
		return Rows{}, ErrMalformed
	}
	return rows, nil
}

func (f Frame) parsePreparedID() ([]byte, error) {
	body, err := f.openBody()
	if err != nil {
		return nil, err
	}
	if f.opcode != opcodeResult || body.readInt() != resultKindPrepared {
		return nil, ErrMalformed
	}
	return append([]byte(nil), body.readString()...), nil
}
