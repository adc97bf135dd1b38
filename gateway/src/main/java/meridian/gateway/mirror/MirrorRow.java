package meridian.gateway.mirror;

/// A row of a [Mirror]. Nobody may change its bytes.
public record MirrorRow(Place place, byte[] bytes) {}
