# Transport

All timings here were taken on a shared 32-core machine with a load average of 5 to 16, over loopback. They are a guide only.

## Problem

Four workers exchange about 100 MB per superstep of 30 ms in frames of 256 KB, and the same code must run in 1,000 processes on one machine.
Copies, thread switches and memory per connection all count.

## Frames

A payload is written from its off-heap buffer, and the frames queued for one peer share a `writev`. For receiving, the options were:

| Option | Copies in user space | Outcome |
|---|---|---|
| Netty's length-field decoder, then a copy into the pool | Up to two | Not built |
| A read allocator that returns a view of the destination | Only what arrives with the header, at most 8 KiB | Chosen |

Netty caches a channel's allocator handle at the first read, which is the handshake. So the allocator is installed when the connection is accepted,
and the handler only after authentication.

Four endpoints in one JVM, all to all, 384 frames of 256 KiB (101 MB) per round:

| Configuration | Median ms per round | CPU ms per round, both ends |
|---|---|---|
| Roofline: a C program, blocking `write` and `read` of 256 KiB on one connection (105 MB) | | 92 |
| epoll, 1 I/O thread per endpoint | 23; 39 in a second run beside other tests | 92; 135 |
| epoll, 4 I/O threads per endpoint | 12 | 113 |
| NIO, 1 thread (beside other tests) | 26 | 105 |
| epoll with TLS, 1 thread (beside other tests) | 79 | 291 |

The better epoll run costs as much CPU as the C program, so what remains is the kernel's. The difference between epoll and NIO is within the noise;
epoll stays because only it offers `TCP_USER_TIMEOUT`. A worker gets one I/O thread per two compute threads. A frame of 100 bytes took a median of
0.26 to 0.40 ms from `sendFrame` to the receiver's event thread and back to the waiting caller, which is four thread wake-ups.

## Lost frames and dead peers

`onPeerUnreachable` must come after the loss. A connection that has reported its closing therefore refuses further frames, and the sender opens a new
one. Connections are keyed by incarnation: with the address as the key, the reset of an old connection would be blamed on a new process on that port.

With 30 MiB queued for a peer stopped by SIGSTOP, the sender reported it after 3.3 s. `TCP_USER_TIMEOUT` also covers a window that stays closed. A
real network partition was not tested here.

After SIGKILL, the control connection closed within 18 to 37 ms, and the probe reported the refusal 1.7 to 4.1 ms after that. The first probe of a
process took 36 ms, because it loaded the client side of Netty, and the first crash is the one that a user sees. A coordinator now probes its own port
when it starts, which reduced the first real probe to 9 ms.

## TLS

| Option | Outcome |
|---|---|
| Key and certificate files from the operator | Needs a certificate authority and renewal, and adds no separation, since every process has the secret |
| Netty's certificate builder | Needs Bouncy Castle in every worker |
| A key derived from the secret, with a certificate encoded in 20 lines | Chosen |

TLS starts after the HMAC handshake. The probe then still gets the server's first bytes at once, and mixed settings give an error instead of a timeout.
It is off by default because it took two to three times the CPU in the table above.

## Memory of a worker

A registered, idle worker with one compute thread has 16 threads. After a three-edge job it had 23 threads and 80 MiB PSS. Netty's allocator is limited
to one arena with 256 KiB chunks, and the rest is the JVM:

| Flags added to the launcher's, idle worker | PSS, MiB | Of that anonymous, so never shared | CPU seconds to start |
|---|---|---|---|
| None | 59 | 57 | 1.5 |
| `-Dio.netty.jfr.enabled=false` (not adopted) | 58 | 56 | 2.0 |
| `-XX:ArchiveRelocationMode=0` | 59 | 50 | 2.1 |
| That and `-Xmn4m` | 53 | 46 | 1.5 |
| Those and an AOT cache | 51 | 34 | 1.0 |
