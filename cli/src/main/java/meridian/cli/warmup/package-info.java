/// The training run from which the JVM makes its start-up cache, and the command that asks for one.
package meridian.cli.warmup;
