package cql

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
)

const (
	readBufferSize = 256 << 10
	maxFrameSize   = 256 << 20
	dialTimeout    = 10 * time.Second
	requestTimeout = 60 * time.Second
)

// DialOptions are the settings that all connections share.
type DialOptions struct {
	Port     string
	User     string
	Password string
	TLS      *tls.Config // Nil means no TLS.
}

// Connection is an established CQL connection. Query and PrepareAll block until their response arrives. To pipeline
// requests, write to Socket on one goroutine and call FillBuffer and NextFrame on another.
type Connection struct {
	Socket     net.Conn
	transport  *pollableSocket // Socket itself, or what carries its TLS.
	buffer     []byte
	start, end int
}

// Dial connects to host and authenticates.
func Dial(host string, options DialOptions) (*Connection, error) {
	address := net.JoinHostPort(host, options.Port)
	socket, err := net.DialTimeout("tcp", address, dialTimeout)
	if err != nil {
		return nil, err
	}
	transport := &pollableSocket{Conn: socket}
	connection := &Connection{Socket: transport, transport: transport, buffer: make([]byte, readBufferSize)}
	if options.TLS != nil {
		config := options.TLS.Clone()
		config.ServerName = host
		connection.Socket = tls.Client(transport, config)
	}
	if err := connection.performHandshake(options); err != nil {
		connection.Socket.Close()
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return connection, nil
}

func (c *Connection) performHandshake(options DialOptions) error {
	var startup Encoder
	startup.beginFrame(opcodeStartup)
	startup.appendShort(1)
	startup.appendShortBytes([]byte("CQL_VERSION"))
	startup.appendShortBytes([]byte("3.0.0"))
	startup.endFrame()
	frame, err := c.exchangeFrames(&startup, dialTimeout)
	if err == nil && frame.opcode == opcodeAuthenticate {
		if options.User == "" {
			return errors.New("the server requires -user and a password")
		}
		var response Encoder
		response.beginFrame(opcodeAuthResponse)
		response.appendLongString("\x00" + options.User + "\x00" + options.Password)
		response.endFrame()
		frame, err = c.exchangeFrames(&response, requestTimeout)
	}
	if err == nil {
		_, err = frame.openBody()
	}
	return err
}

func (c *Connection) exchangeFrames(request *Encoder, timeout time.Duration) (Frame, error) {
	c.Socket.SetDeadline(time.Now().Add(timeout))
	defer c.Socket.SetDeadline(time.Time{})
	_, err := c.Socket.Write(request.Bytes)
	for err == nil {
		if frame, ok := c.NextFrame(); ok {
			return frame, nil
		}
		err = c.FillBuffer()
	}
	return Frame{}, err
}

// getFrameSize returns the size of the first buffered frame, or of a header if none is buffered.
func (c *Connection) getFrameSize() int {
	if c.end-c.start < headerSize {
		return headerSize
	}
	return headerSize + int(binary.BigEndian.Uint32(c.buffer[c.start+headerSize-4:]))
}

// TryWrite writes as many bytes as the socket accepts without blocking, and returns their count. That is zero with TLS
// and after an error, which Socket.Write then reports.
func (c *Connection) TryWrite(bytes []byte) int {
	if c.Socket != c.transport {
		return 0
	}
	writtenCount := 0
	if rawSocket, err := c.transport.Conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) {
			if count, err := syscall.Write(int(descriptor), bytes); err == nil {
				writtenCount = count
			}
		})
	}
	return writtenCount
}

// FillBuffer reads from the socket once. It invalidates earlier frames.
func (c *Connection) FillBuffer() error {
	frameSize := c.getFrameSize()
	if frameSize > maxFrameSize {
		return ErrMalformed
	}
	if unread := c.buffer[c.start:c.end]; c.start > 0 || frameSize > len(c.buffer) {
		if frameSize > len(c.buffer) {
			c.buffer = make([]byte, frameSize)
		}
		c.start, c.end = 0, copy(c.buffer, unread)
	}
	size, err := c.Socket.Read(c.buffer[c.end:])
	c.end += size
	return err
}

// NextFrame returns the next buffered frame, if it is complete.
func (c *Connection) NextFrame() (Frame, bool) {
	frameSize := c.getFrameSize()
	if c.end-c.start < frameSize {
		return Frame{}, false
	}
	bytes := c.buffer[c.start : c.start+frameSize]
	c.start += frameSize
	streamID := int16(binary.BigEndian.Uint16(bytes[2:]))
	return Frame{StreamID: streamID, flags: bytes[1], opcode: bytes[4], body: bytes[headerSize:]}, true
}

// Query runs an unprepared statement. The rows are valid until the next call.
func (c *Connection) Query(text string) (Rows, error) {
	var request Encoder
	request.BeginQuery(text, LocalOne)
	request.EndStatement(time.Now().UnixMicro())
	frame, err := c.exchangeFrames(&request, requestTimeout)
	if err != nil {
		return Rows{}, err
	}
	return frame.ParseResult()
}

// PrepareAll returns the id of each statement. It pipelines the requests, of which there are at most 32,767.
func (c *Connection) PrepareAll(statements []*Statement) ([][]byte, error) {
	var requests Encoder
	for index, statement := range statements {
		requests.StreamID = uint16(index)
		requests.AppendPrepare(statement.Text)
	}
	ids := make([][]byte, len(statements))
	var lastError error
	for range statements {
		frame, err := c.exchangeFrames(&requests, requestTimeout)
		if err != nil {
			return nil, err
		}
		requests.Bytes = nil
		if frame.StreamID < 0 || int(frame.StreamID) >= len(ids) {
			return nil, ErrMalformed
		}
		if ids[frame.StreamID], err = frame.parsePreparedID(); err != nil {
			lastError = err
		}
	}
	return ids, lastError
}
