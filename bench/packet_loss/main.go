// Command packet_loss is a WAN that delays and drops real IP packets between the nodes of a local cluster, so that the
// kernel's loss recovery and congestion control take part. run.sh starts it in a private network namespace.
//
// Node i listens on 127.0.0.(i+1) and is advertised as 127.9.0.(i+1), which is routed to a TUN device. Exchanging the
// second byte of the source and destination addresses delivers a packet, and leaves its checksums valid.
package main

import (
	"flag"
	"log"
	"math/rand"
	"syscall"
	"time"
	"unsafe"
)

const (
	regionCount       = 3
	ipv4HeaderBytes   = 20
	sourceOffset      = 12
	destinationOffset = 16
	maxPacketBytes    = 1500
	maxQueuedPackets  = 100_000
)

var roundTripMillis = [regionCount][regionCount]time.Duration{{0, 60, 80}, {60, 0, 140}, {80, 140, 0}}

type packet struct {
	bytes       []byte
	arrivalTime time.Time
}

func openDevice(name string) int {
	device, err := syscall.Open("/dev/net/tun", syscall.O_RDWR, 0)
	if err != nil {
		log.Fatalf("cannot open /dev/net/tun: %v", err)
	}
	request := struct {
		name  [syscall.IFNAMSIZ]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	copy(request.name[:], name)
	_, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(device), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request)))
	if errno != 0 {
		log.Fatalf("cannot attach to device %s: %v", name, errno)
	}
	return device
}

// deliverPackets keeps the order of one path. It uses nanosleep because Go's timers round up to a millisecond.
func deliverPackets(device int, path <-chan packet) {
	for next := range path {
		for delay := time.Until(next.arrivalTime); delay > 0; delay = time.Until(next.arrivalTime) {
			duration := syscall.NsecToTimespec(int64(delay))
			_ = syscall.Nanosleep(&duration, nil)
		}
		if _, err := syscall.Write(device, next.bytes); err != nil {
			log.Fatalf("cannot deliver a packet: %v", err)
		}
	}
}

func main() {
	deviceName := flag.String("device", "wan", "an existing TUN device")
	lossPercent := flag.Float64("loss", 0.5, "percentage of the packets between regions that is dropped, each way")
	flag.Parse()

	device := openDevice(*deviceName)
	var paths [regionCount][regionCount]chan packet
	for source := range paths {
		for destination := range paths[source] {
			paths[source][destination] = make(chan packet, maxQueuedPackets)
			go deliverPackets(device, paths[source][destination])
		}
	}
	for {
		bytes := make([]byte, maxPacketBytes)
		size, err := syscall.Read(device, bytes)
		if err != nil {
			log.Fatalf("cannot read a packet: %v", err)
		}
		if size < ipv4HeaderBytes || bytes[0]>>4 != 4 {
			continue
		}
		source := (bytes[sourceOffset+3] - 1) % regionCount
		destination := (bytes[destinationOffset+3] - 1) % regionCount
		if source != destination && rand.Float64()*100 < *lossPercent {
			continue
		}
		bytes[sourceOffset+1], bytes[destinationOffset+1] = bytes[destinationOffset+1], bytes[sourceOffset+1]
		delay := roundTripMillis[source][destination] * time.Millisecond / 2
		paths[source][destination] <- packet{bytes[:size], time.Now().Add(delay)}
	}
}
