/// The restart ceremony, by which the banks name a new committee once more than f members are lost or have cheated.
package meridian.cli.restart;
