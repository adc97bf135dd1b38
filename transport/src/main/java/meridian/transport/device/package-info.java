/// Keys that stay in a hardware security module, which is reached through its PKCS#11 library.
package meridian.transport.device;
