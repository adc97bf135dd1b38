/* Gives back each packet of a tun device after a delay, which needs no netem in the kernel.
 * usage: delay_line DEVICE TICK_US DELAY_US...    One delay for each site, and site S is 10.201.S.0/24. */
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { LARGEST_PACKET = 65536, PACKETS_PER_TICK = 500, SITE_OF_DESTINATION = 18, SITES = 256 };

struct packet { struct packet *next; long due_us, length; unsigned char bytes[]; };
struct line { struct packet *first, *last; long delay_us; };

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void hold(struct line *line, const unsigned char *bytes, long length, long sent_us) {
    struct packet *packet = malloc(sizeof *packet + length);
    if (!packet) abort();
    *packet = (struct packet){NULL, sent_us + line->delay_us, length};
    memcpy(packet->bytes, bytes, length);
    if (line->first) line->last->next = packet; else line->first = packet;
    line->last = packet;
}

static void release(struct line *line, int tun, long until_us) {
    for (struct packet *packet; (packet = line->first) && packet->due_us <= until_us; free(packet)) {
        line->first = packet->next;
        if (write(tun, packet->bytes, packet->length) < 0) perror("delay_line");
    }
}

int main(int count, char **words) {
    static struct line lines[SITES];
    static unsigned char bytes[LARGEST_PACKET];
    int sites = count - 3;
    if (sites < 1 || sites >= SITES) return 2;
    long tick_us = atol(words[2]);
    for (int site = 1; site <= sites; site++) lines[site].delay_us = atol(words[2 + site]);
    struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(device.ifr_name, words[1], IFNAMSIZ - 1);
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (tun < 0 || ioctl(tun, TUNSETIFF, &device)) return perror("delay_line"), 1;
    for (;; usleep(tick_us)) {
        long now = now_us(), length;
        for (int taken = 0; taken < PACKETS_PER_TICK && (length = read(tun, bytes, sizeof bytes)) > 0; taken++) {
            int site = bytes[SITE_OF_DESTINATION];
            /* On average a packet waits half a tick at each end. */
            if (bytes[0] >> 4 == 4 && site >= 1 && site <= sites) hold(&lines[site], bytes, length, now - tick_us);
        }
        for (int site = 1; site <= sites; site++) release(&lines[site], tun, now);
    }
}
