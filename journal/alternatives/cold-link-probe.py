"""How long pieces take over a TCP link that has so far carried only small messages.

    unshare -n python3 cold-link-probe.py ROUND_TRIP_MS PIECE_BYTES

Two network namespaces are joined by a tunnel with packets of 60,000 bytes and a fixed delay. Each
kind of socket greets, rests for 3 s, and then sends a piece 60 times a second.
"""
import collections, ctypes, fcntl, os, select, socket, struct, sys, threading, time

delay, size = float(sys.argv[1]) / 2000, int(sys.argv[2])
kinds = ["plain", "roomy", "cubic", "cubic roomy"]


def side(address):
    assert ctypes.CDLL(None).unshare(0x40000000) == 0
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"tun0", 0x1001))
    os.system(f"ip link set tun0 up mtu {os.getenv('MTU', 60000)}; ip address add {address}/24 dev tun0")
    sockets = {kind: socket.socket() for kind in kinds}
    for kind, one in sockets.items():
        one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        one.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic" if "cubic" in kind else b"bbr")
    return tun, sockets


(a, servers), (b, clients) = side("10.9.0.1"), side("10.9.0.2")
if (tunnel := os.fork()) == 0:
    queue = collections.deque()
    while True:
        wait = max(queue[0][0] - time.monotonic(), 0) if queue else None
        for tun in select.select([a, b], [], [], wait)[0]:
            queue.append((time.monotonic() + delay, a + b - tun, os.read(tun, 65536)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1:])


def play(number, kind):
    servers[kind].bind(("10.9.0.1", 5000 + number))
    servers[kind].listen()
    clients[kind].connect(("10.9.0.1", 5000 + number))
    client, server = clients[kind], servers[kind].accept()[0]
    for mark in (1 << 20, 1) if "roomy" in kind else ():
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, mark)
    for _ in range(3):
        client.send(bytes(300)), server.recv(999), server.send(bytes(300)), client.recv(999)
    start = time.monotonic() + 3 + 1.3 * number

    def send():
        for pulse in range(60):
            time.sleep(max(start + pulse / 60 - time.monotonic(), 0))
            for at in range(0, size, 65536):
                client.sendall(bytes(min(65536, size - at)))

    threading.Thread(target=send).start()
    waits = []
    for pulse in range(60):
        left = size
        while left:
            left -= len(server.recv(left))
        waits.append(round(1000 * (time.monotonic() - start - pulse / 60)))
        server.send(bytes(50))
    print(f"{kind:12} max {max(waits):4}; every fourth:", *waits[::4])


try:
    threads = [threading.Thread(target=play, args=each) for each in enumerate(kinds)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
finally:
    os.kill(tunnel, 9)
