/// SHA-256 on all lanes of the processor's vectors, which a node uses for its trees where that beats the JDK's digest.
/// It changes no result. Only this package needs the module `jdk.incubator.vector`, and a node runs without it.
package meridian.node.hashing;
