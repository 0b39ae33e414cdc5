package cql

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// ErrWouldBlock means that a polled connection has no input. It is temporary, so a TLS session survives it.
var ErrWouldBlock error = syscall.EAGAIN

// pollableSocket is a TCP connection that blocks until startPolling, and never afterwards.
type pollableSocket struct {
	net.Conn
	// file replaces Conn once polling starts. Go's poller does not watch it, so arriving bytes wake no thread.
	file    *os.File
	rawFile syscall.RawConn

	writeMutex  sync.Mutex
	unsentBytes []byte
}

func (s *pollableSocket) startPolling() error {
	rawSocket, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var duplicate int
	var duplicateError error
	err = rawSocket.Control(func(descriptor uintptr) { duplicate, duplicateError = syscall.Dup(int(descriptor)) })
	if err != nil {
		return err
	}
	if duplicateError != nil {
		return duplicateError
	}
	if err = s.Conn.Close(); err != nil {
		return err
	}
	// os.NewFile registers only non-blocking descriptors with the poller.
	if err = syscall.SetNonblock(duplicate, false); err != nil {
		return err
	}
	s.file = os.NewFile(uintptr(duplicate), "socket")
	if s.rawFile, err = s.file.SyscallConn(); err != nil {
		return err
	}
	return syscall.SetNonblock(duplicate, true)
}

func (s *pollableSocket) transferBytes(call func(int, []byte) (int, error), bytes []byte) (count int, err error) {
	if closed := s.rawFile.Control(func(descriptor uintptr) { count, err = call(int(descriptor), bytes) }); closed != nil {
		return 0, closed
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

func (s *pollableSocket) Read(buffer []byte) (int, error) {
	if s.file == nil {
		return s.Conn.Read(buffer)
	}
	count, err := s.transferBytes(syscall.Read, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write keeps what a polled socket does not accept, and sends it in a later call, whose bytes may be empty.
func (s *pollableSocket) Write(bytes []byte) (int, error) {
	if s.file == nil {
		return s.Conn.Write(bytes)
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.unsentBytes = append(s.unsentBytes, bytes...); len(s.unsentBytes) == 0 {
		return 0, nil
	}
	count, err := s.transferBytes(syscall.Write, s.unsentBytes)
	if err != nil && err != ErrWouldBlock {
		return 0, err
	}
	s.unsentBytes = append(s.unsentBytes[:0], s.unsentBytes[count:]...)
	return len(bytes), nil
}

func (s *pollableSocket) Close() error {
	if s.file == nil {
		return s.Conn.Close()
	}
	return s.file.Close()
}

// StartPolling makes the connection non-blocking. Afterwards only ExchangeBytes, NextFrame and Socket.Close are valid.
func (c *Connection) StartPolling() error { return c.transport.startPolling() }

// ExchangeBytes sends or queues output, and then reads once. It returns ErrWouldBlock if there was no input.
func (c *Connection) ExchangeBytes(output []byte) error {
	writer := c.Socket
	if len(output) == 0 {
		writer = c.transport
	}
	if _, err := writer.Write(output); err != nil {
		return err
	}
	return c.FillBuffer()
}
