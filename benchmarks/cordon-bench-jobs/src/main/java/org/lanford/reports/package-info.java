/** The nightly reports of a fictional hospital network: plain Hadoop jobs that know nothing of Cordon. */
package org.lanford.reports;
