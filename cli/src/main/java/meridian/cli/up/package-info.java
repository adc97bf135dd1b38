/// The command that brings a folder's processes up, and keeps a sandbox's register of agents up to date.
package meridian.cli.up;
