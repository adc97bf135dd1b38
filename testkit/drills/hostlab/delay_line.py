"""Gives back each packet of a tun device after a delay, which needs no netem in the kernel.

usage: delay_line.py DEVICE MILLISECONDS
"""
import collections
import contextlib
import fcntl
import os
import struct
import sys
import time

TUNSETIFF = 0x400454CA
TUN_WITHOUT_HEADER = 0x1001
TICK_S = 0.001
LARGEST_PACKET = 65536
PACKETS_PER_TICK = 500


def main(device: str, delay_s: float) -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", device.encode(), TUN_WITHOUT_HEADER))
    under_way: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        time.sleep(TICK_S)
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            for _ in range(PACKETS_PER_TICK):
                # On average a packet waits half a tick at each end.
                under_way.append((now + delay_s - TICK_S, os.read(tun, LARGEST_PACKET)))
        while under_way and under_way[0][0] <= now:
            os.write(tun, under_way.popleft()[1])


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]) / 1000)
