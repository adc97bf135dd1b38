/// Finds what the releases up to 5.0.0 settled before version 4 of the rules, so that none of it is paid again. It can
/// name places to look and raise doubts, and can never pay: see [meridian.gateway.iso.EarlierReleases].
package meridian.gateway.iso.legacy;
