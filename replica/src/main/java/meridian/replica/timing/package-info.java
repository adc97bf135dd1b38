/// Every duration that ordering goes by, and the relations between them.
package meridian.replica.timing;
