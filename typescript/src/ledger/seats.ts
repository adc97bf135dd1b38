interface Located {
  readonly site: string | undefined;
}

const shareASite = (one: Located | undefined, other: Located | undefined): boolean =>
  one?.site !== undefined && one.site === other?.site;

/** Each seat that follows one of its own site, or closes the ring on one, moves to the last gap that suits it. */
export function acrossSites<Seat extends Located>(listed: readonly Seat[]): Seat[] {
  const ring: Seat[] = [];
  const moved: Seat[] = [];
  for (const seat of listed) (shareASite(ring.at(-1), seat) ? moved : ring).push(seat);
  if (ring.length > 1 && shareASite(ring.at(-1), ring[0])) moved.push(...ring.splice(-1));
  for (const seat of moved) {
    const after = ring.findLastIndex(
      (before, at) => !shareASite(seat, before) && !shareASite(seat, ring[(at + 1) % ring.length]),
    );
    ring.splice(after < 0 ? ring.length : after + 1, 0, seat);
  }
  return ring;
}
