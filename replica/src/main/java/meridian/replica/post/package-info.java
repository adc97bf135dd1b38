/// A node's part in the letters between banks, which it can neither read nor forge.
package meridian.replica.post;
